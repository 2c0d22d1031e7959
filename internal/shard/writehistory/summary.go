package writehistory

import (
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
)

// The position of a summarized put is too late by at most putTimeResolution, or its age divided by putAgeDivisor.
const (
	putTimeResolution = 100 * time.Millisecond
	putAgeDivisor     = 50
)

// summary bounds the positions of the changes that a History does not have in detail.
type summary struct {
	// start is the position through which nothing is known, as after a recovery from a checkpoint.
	start Position
	// ancestors maps a depth to the shard from which the positions with that depth are inherited.
	ancestors map[uint64]clustermap.ShardID
	// floors has the position of the last summarized write of each log.
	floors [logCount]Position
	// putTimes has the ModifiedAt of the summarized writes of PutLog. So an index entry tells the position of its put.
	putTimes timeline
	// slideFloors has the floor of TombstoneLog for each result of getSlideHash.
	slideFloors map[uint16]Position
	// invocationsForgottenAt is the ModifiedAt through which invocation IDs have no fingerprint.
	invocationsForgottenAt int64
}

func newSummary(start Position) summary {
	return summary{start: start, ancestors: map[uint64]clustermap.ShardID{}, slideFloors: map[uint16]Position{}}
}

// addGeneration summarizes the oldest detailed generation of a log.
func (s *summary) addGeneration(oldest *generation) {
	log := oldest.id.log
	s.floors[log] = oldest.last.Position
	oldest.summarize(func(write *Write, results []KeyResult) {
		switch modifiedAt := time.Duration(write.ModifiedAt) * time.Millisecond; log {
		case PutLog:
			s.putTimes.add(interval{write.Position, modifiedAt, modifiedAt}, putTimeResolution)
		case TombstoneLog:
			for _, result := range results {
				if result.isChange() {
					s.slideFloors[getSlideHash(result.keyHash)] = write.Position
				}
			}
		}
	})
	s.putTimes.coarsen(putAgeDivisor)
}

func (s *summary) append(buffer []byte) []byte {
	buffer = wire.AppendUvarint(s.start.Append(buffer), len(s.ancestors))
	for _, depth := range slices.Sorted(maps.Keys(s.ancestors)) {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, depth), s.ancestors[depth])
	}
	for _, floor := range s.floors {
		buffer = floor.Append(buffer)
	}
	buffer = wire.AppendUvarint(codec.AppendSlice(buffer, s.putTimes), len(s.slideFloors))
	for _, slideHash := range slices.Sorted(maps.Keys(s.slideFloors)) {
		buffer = s.slideFloors[slideHash].Append(wire.AppendUvarint(buffer, slideHash))
	}
	return wire.AppendUvarint(buffer, s.invocationsForgottenAt)
}

func readSummary(reader *wire.Reader) summary {
	s := newSummary(ReadPosition(reader))
	for range reader.Count() {
		depth := reader.Uvarint()
		s.ancestors[depth] = clustermap.ShardID(reader.Uvarint())
	}
	for log := range s.floors {
		s.floors[log] = ReadPosition(reader)
	}
	s.putTimes = codec.ReadSlice(reader, readInterval)
	for range reader.Count() {
		slideHash := uint16(reader.Uvarint())
		s.slideFloors[slideHash] = ReadPosition(reader)
	}
	s.invocationsForgottenAt = int64(reader.Uvarint())
	return s
}
