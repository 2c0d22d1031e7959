package state

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
)

// slideModel is what the writes of a random run imply about slides.
type slideModel struct {
	shard  *slideShard
	random *rand.Rand
	exists map[tile.RoutingKey]bool
	// changes has the last change of each key, and slides that of each locality.
	changes map[tile.RoutingKey]tileindex.Position
	slides  map[tile.RoutingKey]*modelSlide
	// written is the keys that writes have named since it was last emptied.
	written []tile.RoutingKey
	// finalVersion is that of the commands after the finalization.
	finalVersion byte
}

type modelSlide struct {
	lastChange tileindex.Position
	isComplete bool
	// isExact means that the records were known at the last change, and that no split has divided the slide since.
	isExact bool
}

func (m *slideModel) drawKey() string {
	switch number := m.random.IntN(60); m.random.IntN(8) {
	case 0:
		return fmt.Sprintf("slide-%d/_SUCCESS", number%6)
	case 1, 2:
		return fmt.Sprintf("directory-%d/%d", number, m.random.IntN(2))
	case 3, 4:
		return fmt.Sprintf("flat/%x", m.random.IntN(200))
	default:
		return fmt.Sprintf("slide-%d/%c%d", m.random.IntN(3), "0z"[number%2], number/2)
	}
}

func (m *slideModel) writeRandomly() {
	var mutations []protocol.Mutation
	deleteShare := m.random.Float64() * m.random.Float64()
	for range 1 + m.random.IntN(12) {
		mutation := protocol.Mutation{Key: m.drawKey(), Info: tile.Info{Size: m.random.IntN(5)}}
		if draw := m.random.Float64(); draw < deleteShare {
			mutation = protocol.Mutation{Key: mutation.Key, Kind: protocol.MutationDelete}
		} else if draw > 0.95 {
			mutation = protocol.Mutation{Key: mutation.Key, Kind: protocol.MutationSetAttributes}
		} else if draw > 0.9 {
			mutation.IsBackdated, mutation.Info.ModifiedAt = true, m.random.Int64N(1000)
		}
		if m.shard.GetView().GetRange().Contains(tile.NewRoutingKey(slideBucket, mutation.Key)) {
			mutations = append(mutations, mutation)
		}
	}
	position := m.shard.write(slideBucket, mutations...)
	for _, mutation := range mutations {
		m.applyMutation(mutation, position)
	}
}

func (m *slideModel) applyMutation(mutation protocol.Mutation, position tileindex.Position) {
	key := tile.NewRoutingKey(slideBucket, mutation.Key)
	if m.written = append(m.written, key); mutation.Kind != protocol.MutationPut && !m.exists[key] {
		return
	}
	m.exists[key], m.changes[key] = mutation.Kind != protocol.MutationDelete, position
	if m.slides[key.GetLocality()] == nil {
		m.slides[key.GetLocality()] = &modelSlide{}
	}
	slide := m.slides[key.GetLocality()]
	slide.isComplete = slide.isComplete && slide.lastChange == position
	if strings.HasSuffix(mutation.Key, tile.CompletionMarker) && mutation.Kind != protocol.MutationSetAttributes {
		slide.isComplete = mutation.Kind == protocol.MutationPut
	}
	slide.lastChange, slide.isExact = position, m.isKnown()
}

func (m *slideModel) isKnown() bool { return m.shard.slides.GetStatus().Phase == tileindex.SlidesKnown }

func (m *slideModel) runStep() {
	switch draw := m.random.IntN(100); {
	case draw < 8:
		key := tile.NewCatalogKey(slideBucket, fmt.Sprint(m.random.IntN(10)))
		if generation := (codec.CatalogGeneration{Term: uint64(m.shard.now)}); m.shard.GetView().GetRange().Contains(key) {
			m.shard.commit(&CatalogOperation{IsRemoval: draw < 3, Generation: generation, Keys: []tile.RoutingKey{key}}, 0)
		}
	case draw < 60:
		m.writeRandomly()
	case draw < 61:
		m.split()
	case m.shard.version < level3CommandVersion:
		if draw < 63 {
			m.shard.version = m.finalVersion
		}
	case draw < 65:
		m.shard.purgeNames("")
	case !m.isKnown():
		m.shard.maintain(tileindex.SlideMaintenance{MigratedCount: 1 + m.random.IntN(20)})
	default:
		m.shard.balancePartitions(16, 1)
	}
}

func (s *slideShard) listRoutingKeys(keys tile.Range) (found []tile.RoutingKey) {
	s.require(s.getIndex().Read(keys, func(index *tileindex.Reader) {
		for isValid := index.Seek(keys.Start); isValid; isValid = index.Next() {
			found = append(found, index.GetKey())
		}
	}))
	return found
}

func (s *slideShard) dropRecords(keys tile.Range) {
	dropped := &ImportOperation{Attempt: s.rangeState.Load().Attempt}
	for _, key := range s.listRoutingKeys(keys) {
		dropped.Records = append(dropped.Records, tileindex.ExportedRecord{Key: key})
	}
	s.commit(dropped, 0)
}

func (s *slideShard) importExport(exported tileindex.Export) error {
	payloadSize, current := 0, s.rangeState.Load()
	for _, record := range exported.Records {
		payloadSize += record.Entry.Info.Size
	}
	s.commit(&ImportOperation{Attempt: current.Attempt, Sequence: current.Sequence + 1, Export: exported}, payloadSize)
	return nil
}

// split runs two attempts of a split beside writes, and continues with the parent or the child.
func (m *slideModel) split() {
	parent, child := m.shard, newSlideShard(m.shard.t, m.shard.id+1, m.shard.version)
	keys, own := parent.listRoutingKeys(tileindex.AllKeys), parent.GetView().GetRangeState()
	if len(keys) < 80 {
		return
	}
	target := RangeState{Keys: own.Keys, Depth: own.Depth + 1, Phase: PhaseImporting}
	target.Keys.Start = keys[len(keys)/4+m.random.IntN(len(keys)/2)]
	copyKeys := func(keys []tile.RoutingKey) {
		exported, err := parent.getIndex().Export(keys, tileindex.ExportLimits{Bytes: 1 << 20, SegmentCount: 1})
		parent.require(errors.Join(err, child.importExport(exported)))
	}
	for attempt := range uint64(2) {
		target.Attempt, m.written = codec.SplitAttempt{Term: 1 + attempt}, nil
		child.commit(&SplitOperation{Step: StepBeginImport, Target: target}, 0)
		child.dropRecords(tileindex.AllKeys)
		// The leader of a new child may have planned this before the import began.
		child.maintain(tileindex.SlideMaintenance{MigratedCount: 1})
		parent.require(parent.getIndex().ExportTombstones(target.Keys, child.importExport))
		for slice := range slices.Chunk(parent.listRoutingKeys(target.Keys), 10) {
			copyKeys(slice)
			m.writeRandomly()
		}
	}
	slices.Sort(m.written)
	copyKeys(slices.DeleteFunc(slices.Compact(m.written), func(key tile.RoutingKey) bool {
		return !target.Keys.Contains(key)
	}))
	m.written, child.now = nil, parent.now
	own.Keys.End, own.Phase = target.Keys.Start, PhaseHandingOff
	parent.commit(&SplitOperation{Step: StepHandOff, Target: own}, 0)
	child.commit(&SplitOperation{Step: StepActivate, Target: target}, 0)
	parent.dropRecords(target.Keys)
	parent.commit(&SplitOperation{Step: StepFinish}, 0)
	if divided := m.slides[target.Keys.Start.GetLocality()]; divided != nil {
		divided.isExact = false
	}
	wasKnown, shards := m.isKnown(), []*slideShard{parent, child}
	for _, index := range m.random.Perm(len(shards)) {
		if m.shard = shards[index]; m.isKnown() != wasKnown {
			parent.t.Fatalf("the split has changed the status to %+v", m.shard.slides.GetStatus())
		}
		m.compareWithRecords()
		m.compareWithOtherReplica()
	}
}

func (m *slideModel) compareWithRecords() {
	if !m.isKnown() {
		return
	}
	t, keys := m.shard.t, m.shard.GetView().GetRange()
	m.shard.verifyRecords()
	m.shard.readSlides(func(slides *tileindex.SlideReader) {
		for key, position := range m.changes {
			if !keys.Contains(key) {
				continue
			}
			slide, hasRecord := slides.GetSlide(key.GetLocality())
			expected := m.slides[slide.Locality]
			isBound := slide.LastChange.Compare(position) >= 0 && (m.exists[key] || slide.LastDelete.Compare(position) >= 0)
			isExact := slide.IsComplete() == expected.isComplete && (!hasRecord || slide.LastChange == expected.lastChange)
			if !isBound || expected.isExact && !isExact {
				t.Fatalf("the record is %+v, expected %+v", slide, expected)
			}
			for index, partition := range slide.Partitions {
				if slide.GetPartitionRange(index).Contains(key) && partition.LastChange.Compare(position) < 0 {
					t.Fatalf("%q has changed at %+v, but its partition is %+v", key, position, partition)
				}
			}
		}
	})
}

// compareWithOtherReplica applies the log in other groups, and with restarts.
func (m *slideModel) compareWithOtherReplica() {
	other := newSlideShard(m.shard.t, m.shard.id, m.shard.version)
	for group := range slices.Chunk(m.shard.log, 2+m.random.IntN(1+m.random.IntN(len(m.shard.log)))) {
		if other.applyEntries(group...); m.random.IntN(2) == 0 {
			other.reload()
		}
	}
	if !bytes.Equal(other.dumpSlideRecords(), m.shard.dumpSlideRecords()) {
		m.shard.t.Fatalf("two replicas have different slide records after %d log entries", len(m.shard.log))
	}
}

// TestSlideRecordsMatchAModel runs random writes through a finalization, migrations, purges and splits.
func TestSlideRecordsMatchAModel(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			m := &slideModel{
				shard: newSlideShard(t, 1, framedCommandVersion+byte(seed%2)), random: rand.New(rand.NewPCG(seed, 0)),
				exists: map[tile.RoutingKey]bool{}, changes: map[tile.RoutingKey]tileindex.Position{},
				slides: map[tile.RoutingKey]*modelSlide{}, finalVersion: level3CommandVersion + byte(seed/60),
			}
			for range 300 {
				m.runStep()
				m.compareWithRecords()
			}
			m.compareWithOtherReplica()
		})
	}
}
