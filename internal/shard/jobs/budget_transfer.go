package jobs

import (
	"context"
	"fmt"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/rpc"
)

// The budget that deleted tiles have earned stays in their shard, which may never need it. Once the load has stopped, a
// shard that cannot pay for its overdue segments asks others for their surplus. The donor commits first, so a failure can
// lose budget, but never create any. See journal/decisions/budget-transfer.md.

const (
	// maxDonorCount is the number of shards that one task asks.
	maxDonorCount = 8
	// The pause between two tasks is 1/transferDelayDivisor of the reclaim time, within the two limits.
	transferDelayDivisor               = 20
	minTransferDelay, maxTransferDelay = time.Second, time.Minute
)

// BudgetBytes is the request and the response of MethodTakeBudget.
type BudgetBytes int64

// Decode reads what Encode wrote.
func (b *BudgetBytes) Decode(reader *wire.Reader) {
	*b = BudgetBytes(reader.Int(state.MaxTransferBytes))
}

// Encode returns the message's slices.
func (b BudgetBytes) Encode() [][]byte { return [][]byte{wire.AppendUvarint(nil, int64(b))} }

// scheduleBudgetTransfer asks consecutive shards, from a random one on, for shortfallBytes. The caller holds the runner's lock.
func (c *compactor) scheduleBudgetTransfer(clusterMap *clustermap.Map, shortfallBytes int64) {
	shards := clusterMap.Shards
	if shortfallBytes == 0 || len(shards) == 1 || !clusterMap.HasLevel(clustermap.Level3) || !c.runner.canStart(jobBudgetTransfer) {
		return
	}
	firstIndex := int(c.term.Scheduler.Random() % uint64(len(shards)))
	c.runner.start(task{kind: jobBudgetTransfer, run: func() error {
		for offset := 0; offset < min(len(shards), maxDonorCount) && shortfallBytes > 0; offset++ {
			if donor := shards[(firstIndex+offset)%len(shards)].ID; donor != c.term.ID {
				receivedBytes, err := c.takeBudget(donor, shortfallBytes)
				if err != nil {
					return err
				}
				shortfallBytes -= receivedBytes
			}
		}
		return nil
	}, finish: func(error) {
		c.runner.postpone(jobBudgetTransfer, min(max(clusterMap.Settings.ReclaimTime/transferDelayDivisor, minTransferDelay), maxTransferDelay))
	}})
}

// takeBudget moves up to requestedBytes from the ledger of donor to that of this shard.
func (c *compactor) takeBudget(donor clustermap.ShardID, requestedBytes int64) (receivedBytes int64, err error) {
	request := BudgetBytes(min(requestedBytes, state.MaxTransferBytes))
	reader, err := c.term.Router.Call(context.Background(), donor, rpc.MethodTakeBudget, splitCallTimeout, request.Encode()[0])
	if err != nil {
		return 0, fmt.Errorf("take write budget from shard %d: %w", donor, err)
	}
	var granted BudgetBytes
	if granted.Decode(reader); reader.Err() != nil || granted == 0 {
		return 0, reader.Err()
	}
	c.term.Logger.Debug("received write budget", "shard", c.term.ID, "donor", donor, "bytes", granted)
	return int64(granted), c.term.Sequencer.Commit(&state.TransferBudgetOperation{Bytes: int64(granted)})
}

// GrantBudget serves MethodTakeBudget.
func (j *Set) GrantBudget(requestedBytes BudgetBytes) (codec.Encodable, error) {
	j.runner.lock()
	totals := j.state.GetTotals()
	grantedBytes := min(int64(requestedBytes), totals.Ledger.GetSurplus(totals.LiveBytes)-j.compactor.reservedBytes)
	// A running split may have sent a child its part of the ledger already.
	if grantedBytes <= 0 || j.runner.countRunning(jobSplit) > 0 || !j.term.Maps.GetMap().HasLevel(clustermap.Level3) {
		j.runner.unlock()
		return BudgetBytes(0), nil
	}
	j.compactor.reservedBytes += grantedBytes
	j.runner.unlock()

	err := j.term.Sequencer.Commit(&state.TransferBudgetOperation{Bytes: grantedBytes, IsDonor: true})
	j.runner.lock()
	defer j.runner.unlock()
	j.compactor.reservedBytes -= grantedBytes
	return BudgetBytes(grantedBytes), err
}
