package simtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/rpc"
)

// partFaults is shared by the partFaultInjector of each node.
type partFaults struct {
	// isDelayed delays the responses for the stored chunks of parts. writerAddress is the last node that has waited for one.
	isDelayed     bool
	writerAddress string
	// maxRequestSize, unless 0, is the size above which the disks are full for a chunk of a part.
	maxRequestSize int
}

type partFaultInjector struct {
	rpc.Transport
	*partFaults
	scheduler sched.Scheduler
	address   string
}

func (i partFaultInjector) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	isPart := method == rpc.MethodWriteChunk && checkpoint.IsPart(chunkstore.ReadChunkID(wire.NewReader(body[0][1:])).Segment)
	if isPart && i.maxRequestSize > 0 && len(slices.Concat(body...)) > i.maxRequestSize {
		return nil, chunkstore.ErrFull
	}
	response, err := i.Transport.Call(ctx, address, method, timeout, body...)
	if isPart && i.isDelayed {
		i.writerAddress = i.address
		sched.Sleep(i.scheduler, time.Minute)
	}
	return response, err
}

func TestFullClusterKeepsTheSegmentsOfAnUncommittedCheckpoint(t *testing.T) {
	checkRecoveryWithUncommittedCheckpoint(t, 400)
}

func TestClusterWithoutFreeSpaceForAHeadKeepsTheSegmentsOfAnUncommittedCheckpoint(t *testing.T) {
	checkRecoveryWithUncommittedCheckpoint(t, 1)
}

// checkRecoveryWithUncommittedCheckpoint kills a leader between the write and the commit of the checkpoint after an
// overwrite. The tiles are overwritten again while checkpoints do not fit. Then all SSDs are lost.
func checkRecoveryWithUncommittedCheckpoint(t *testing.T, maxRequestSize int) {
	faults := &partFaults{}
	options := simcluster.Options{NodeCount: 7, ShardCount: 1, Configure: func(config *node.Config) {
		config.Transport = partFaultInjector{config.Transport, faults, config.Scheduler, config.Location.Address}
	}}
	options.Settings.ReclaimTime = 2 * time.Second
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		const tileCount = 200
		s.putTiles(s.newTiles("slide", tileCount))
		checkpointed, undo := s.waitForCheckpoints(), s.allowUndo()
		s.putTiles(s.newTiles("slide", tileCount))
		undoLast := s.allowUndo()
		for faults.isDelayed = true; faults.writerAddress == ""; {
			s.Sleep(10 * time.Millisecond)
		}
		s.Sleep(500 * time.Millisecond)
		leader := s.Machines[slices.Index(s.GetAddresses(), faults.writerAddress)]
		leader.Kill()
		*faults = partFaults{maxRequestSize: maxRequestSize}
		leader.Start()
		s.putTiles(s.newTiles("slide", tileCount))
		s.Sleep(6 * time.Second)
		loseSSDs(s.Machines)
		*faults = partFaults{}
		undoLast()
		undo()
		s.requireRecovery(true, "its checkpoint")
		s.Sleep(5 * time.Second)
		var lostBytes int64
		for _, key := range s.requireListed() {
			lostBytes += int64(len(s.allowed[key][0]))
		}
		if lostBytes > checkpointed.StagedBytes {
			s.Fatalf("%d bytes of tiles are unreadable, but only %d were staged", lostBytes, checkpointed.StagedBytes)
		}
	})
}
