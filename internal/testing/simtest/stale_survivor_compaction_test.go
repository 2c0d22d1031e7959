package simtest

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// The survivor receives only the first log entry with moves into a compaction's stripe.
func TestAdoptionSearchesAStripeWithPartlyCommittedMoves(t *testing.T) {
	const batchCount, batchSize, sealedBatchCount, minEntrySize = 80, 100, 40, 8 << 10
	var interceptor callInterceptor
	options := simcluster.Options{NodeCount: 8, ShardCount: 1, Configure: interceptor.configureNode}
	options.Settings = clustermap.Settings{ReclaimTime: 20 * time.Second, ChunkSize: 128 << 10}
	runRecoveryScenario(t, hideCheckpoints(options), func(s *recoveryScenario) {
		var deletedKeys []string
		sealed := map[string][][]byte{}
		for batchIndex := range batchCount {
			batch := make([]client.Tile, batchSize)
			for index := range batch {
				key := "tiles/" + getRandomName(batchIndex*batchSize+index, 60)
				batch[index] = client.Tile{Key: key, Data: bytes.Repeat([]byte(key), 8)}
				if index%4 > 0 {
					deletedKeys = append(deletedKeys, key)
				} else if batchIndex < sealedBatchCount {
					sealed[key] = [][]byte{batch[index].Data}
				}
			}
			s.putTiles(batch)
			s.Sleep(50 * time.Millisecond)
		}
		s.deleteTiles(deletedKeys)
		s.Sleep(300 * time.Millisecond)
		s.allowed = sealed
		var survivorAddress string
		isLogCut := false
		interceptor.intercept = func(call interceptedCall) error {
			body := slices.Concat(call.body...)
			switch {
			case call.method&rpc.Bulk != 0 || len(body) < minEntrySize:
			case survivorAddress == "":
				survivorAddress = call.target
			case call.target == survivorAddress:
				isLogCut = true
			}
			if isLogCut && (call.target == survivorAddress || call.source == survivorAddress) {
				return errors.New("no route to host")
			}
			return nil
		}
		s.Sleep(time.Minute)
		if !isLogCut {
			s.Fatalf("no compaction has sent a second log entry of %d bytes: %v", minEntrySize, s.GetStatus().CapacityBytesWritten)
		}
		index := slices.Index(s.GetAddresses(), survivorAddress)
		s.Machines[index].Kill()
		interceptor.intercept = nil
		loseSSDs(slices.Delete(slices.Clone(s.Machines), index, index+1))
		startIfStopped(s.Machines[index])
		s.requireRecovery(true, "it continues from node")
		s.requireNoneLost()
	})
}

// The live tiles are below the minimum size of a stripe with partial keys, and exceed its capacity with whole keys.
func TestRecoveryFromAStaleSurvivorKeepsCompactedTilesWithLongKeys(t *testing.T) {
	const batchCount, batchSize, sealedBatchCount = 60, 100, 8
	options := simcluster.Options{NodeCount: 6, ShardCount: 1}
	options.Settings = clustermap.Settings{ReclaimTime: 10 * time.Second, ChunkSize: 64 << 10}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		var deletedKeys []string
		sealed := map[string][][]byte{}
		for batchIndex := range batchCount {
			batch := make([]client.Tile, batchSize)
			for index := range batch {
				key := "tiles/" + getRandomName(batchIndex*batchSize+index, 900)
				batch[index] = client.Tile{Key: key, Data: []byte(key[:100])}
				if index%2 == 0 && batchIndex < sealedBatchCount {
					sealed[key] = [][]byte{batch[index].Data}
				} else {
					deletedKeys = append(deletedKeys, key)
				}
			}
			s.putTiles(batch)
			s.Sleep(50 * time.Millisecond)
		}
		survivor := s.chooseMembers(1, 1)[0]
		survivor.Kill()
		s.Sleep(failoverTime)
		s.deleteTiles(deletedKeys)
		s.allowed = sealed
		s.Sleep(time.Minute)
		loseSSDs(slices.DeleteFunc(slices.Clone(s.Machines), func(machine *simcluster.Machine) bool { return machine == survivor }))
		startIfStopped(survivor)
		s.requireRecovery(true)
		s.requireNoneLost()
	})
}
