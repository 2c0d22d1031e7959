package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

const (
	convergenceTimeout = time.Minute
	// failoverTime is enough for every group to elect a leader.
	failoverTime = 2 * time.Second
)

// checkHistory fails the test if the record breaks a promise.
func (r *trial) checkHistory() {
	r.T.Helper()
	if violations := history.Check(r.operations); len(violations) > 0 {
		r.Fatalf("%d violations, the first is %v", len(violations), violations[0])
	}
}

// readAll reads and lists every key, and returns the total size of the tiles.
func (r *trial) readAll() int64 {
	r.T.Helper()
	liveBytes, err := r.observer.getTiles(background, r.keys...)
	if err == nil {
		err = r.observer.listTiles(background, client.ListOptions{})
	}
	if err != nil {
		r.checkHistory()
		r.Fatalf("%v", err)
	}
	return liveBytes
}

// verifyCluster runs the checks that end every test. No client or fault may be active.
func (r *trial) verifyCluster() {
	r.T.Helper()
	r.WaitUntilHealthy()
	liveBytes := r.readAll()
	r.waitUntil(func() error { return r.findStorageProblem(liveBytes) })
	for cause, size := range r.GetStatus().CapacityBytesWritten {
		r.coverage["wrote chunks for "+cause] += int(min(size, 1))
	}

	if r.drawBool(0.25) {
		r.verifyPurge()
	}

	targets := r.destroyTwoMachines()
	r.Sleep(failoverTime)
	r.readAll()
	if err := r.observer.putTiles(background, r.newTile("last", 100)); !isSealRefusal(err) || !r.isStagingBlocked() {
		r.Require(err)
	}
	r.Require(r.observer.deletePrefix(background, ""))
	startIfStopped(targets...)
	r.readAll()
	r.checkHistory()
	r.waitUntil(func() error { return r.findStorageProblem(0) })
}

// isSealRefusal reports whether err refuses a put because no stripe can be written. It is ErrFull
// only for full capacity disks, and ErrUnavailable for missing machines.
func isSealRefusal(err error) bool {
	return errors.Is(err, client.ErrFull) || errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), stripe.ErrTooFewNodes.Error())
}

// isStagingBlocked reports that too few machines are left for a stripe, and that live payloads fill
// over half of a journal. Only then may a cluster that has lost two machines refuse a put.
func (r *trial) isStagingBlocked() bool {
	const minStripeWidth = 5
	usableCount, isFull := 0, false
	for _, machine := range r.Machines {
		if machine.IsRunning() {
			usage := machine.Node.Host.GetJournalUsage()
			if isFull = isFull || usage.LivePayloads > usage.Capacity/2; !r.getState(machine).mayBeDraining {
				usableCount++
			}
		}
	}
	return usableCount < minStripeWidth && isFull
}

// verifyPurge requires that a purge erases each dead value.
func (r *trial) verifyPurge() {
	r.T.Helper()
	result, err := r.observer.purgePrefix(background, "")
	r.Require(err)
	deadValues := maps.Clone(r.contentStarts)
	for _, found := range r.observer.client.GetBatch(background, simcluster.Bucket, r.keys) {
		delete(deadValues, history.ConvertMD5(found.Info.MD5))
	}
	r.requireErased(deadValues, result.PendingNodes)
	if len(r.undeleteContentStarts) > 0 {
		r.verifyDeletedBucketPurge()
	}
}

// verifyDeletedBucketPurge requires that a purge of undeleteBucket, which verifyRestores has deleted, erases its slides.
func (r *trial) verifyDeletedBucketPurge() {
	r.T.Helper()
	r.Require(r.observer.client.CreateBucket(background, undeleteBucket))
	result, err := r.observer.client.Purge(background, undeleteBucket, "")
	r.Require(err)
	r.requireErased(r.undeleteContentStarts, result.PendingNodes)
	r.waitUntil(func() error { return r.observer.client.DeleteBucket(background, undeleteBucket) })
}

// requireErased searches the disks of the running machines, except pendingNodes, for the start of each dead value.
func (r *trial) requireErased(deadValues map[history.Value]contentStart, pendingNodes []int) {
	r.T.Helper()
	patterns := map[contentStart]history.Value{}
	for value, start := range deadValues {
		patterns[start] = value
	}
	for _, machine := range r.Machines {
		if !machine.IsRunning() || slices.Contains(pendingNodes, int(machine.Node.Identity.NodeID)) {
			continue
		}
		for diskIndex, disk := range machine.GetDisks() {
			for location, block := range disk.IterateBlocks() {
				if value, isFound := findPattern(block, patterns); isFound {
					put := slices.DeleteFunc(slices.Clone(r.operations), func(operation history.Operation) bool { return operation.Value != value })
					r.Fatalf("after a purge, disk %d of %s has a dead tile at %v: %v", diskIndex, machine.Address, location, put[:min(len(put), 1)])
				}
			}
		}
	}
	r.coverage["verified a purge"]++
}

func findPattern(block []byte, patterns map[contentStart]history.Value) (history.Value, bool) {
	for offset := bytes.Index(block, contentMarker); offset >= 0; offset = bytes.Index(block, contentMarker) {
		if block = block[offset+len(contentMarker):]; len(block) >= len(contentStart{}) {
			if value, isFound := patterns[contentStart(block)]; isFound {
				return value, true
			}
		}
	}
	return 0, false
}

func (r *trial) destroyTwoMachines() []*simcluster.Machine {
	targets := slices.DeleteFunc(r.chooseMachines(len(r.Machines)), func(machine *simcluster.Machine) bool { return !machine.IsRunning() })[:2]
	r.logEvent("destroy %v", listAddresses(targets))
	for _, target := range targets {
		target.Destroy()
	}
	return targets
}

// findStorageProblem compares the status with the clients' view and with the contents of the disks.
func (r *trial) findStorageProblem(liveBytes int64) error {
	current := r.GetStatus()
	switch {
	case current.Health != status.HealthOK:
		return fmt.Errorf("health is %s: %s", current.Health, strings.Join(current.Problems, "; "))
	case current.Settings.Rebalance.IsRequested:
		return fmt.Errorf("the rebalance is %s", current.FormatRebalance())
	case current.LiveBytes != liveBytes:
		r.checkHistory()
		return fmt.Errorf("live_bytes is %d, but the tiles have %d bytes", current.LiveBytes, liveBytes)
	case current.RetainedTileCount > 0:
		return fmt.Errorf("%d tiles are retained", current.RetainedTileCount)
	case liveBytes == 0 && current.SegmentCount > 0:
		return fmt.Errorf("%d segments remain without a tile", current.SegmentCount)
	}
	if err := r.findUsageProblem(current); err != nil {
		return err
	}
	for _, member := range current.Nodes {
		if member.IsDraining && member.IsReachable && !member.IsDrained {
			return fmt.Errorf("draining node %d has %d replicas and %d chunks", member.ID, member.ReplicaCount, member.DrainingChunkCount)
		}
	}
	for _, machine := range r.Machines {
		switch {
		case !machine.IsRunning():
		case machine.Node == nil:
			return fmt.Errorf("%s does not serve", machine.Address)
		case len(machine.Node.Agent.GetMap().PendingShards) > 0:
			return fmt.Errorf("the split of shard %d is unfinished", machine.Node.Agent.GetMap().PendingShards[0].Parent)
		case liveBytes == 0 && machine.Node.Host.GetJournalUsage().LivePayloads > 0:
			return fmt.Errorf("%s has leaked %d payload bytes", machine.Address, machine.Node.Host.GetJournalUsage().LivePayloads)
		}
	}
	return r.findChunkProblem(current)
}

// listChunks returns the headers on a machine's capacity disks.
func (r *trial) listChunks(machine *simcluster.Machine) (headers []chunkstore.FoundChunk) {
	for _, disk := range machine.CapacityDisks {
		// The copy has no throttle, and does not change during the scan.
		file, err := disk.Clone().Attach(r.Main).Open(simcluster.CapacityFileName)
		r.Require(err)
		_, found, err := chunkstore.ListChunks(file)
		r.Require(err)
		headers = append(headers, found...)
	}
	return headers
}

// findChunkProblem requires that the disks hold exactly the referenced chunks, and that no machine
// has two chunks of a stripe.
func (r *trial) findChunkProblem(current *status.Status) (err error) {
	holders := map[chunkstore.SegmentID][]string{}
	var storedBytes, checkpointBytes int64
	var scans []func()
	for _, machine := range r.Machines {
		if !machine.IsRunning() {
			continue
		}
		scans = append(scans, func() {
			for _, header := range r.listChunks(machine) {
				if slices.Contains(holders[header.ID.Segment], machine.Address) {
					err = fmt.Errorf("%s has two chunks of segment %v", machine.Address, header.ID.Segment)
				}
				holders[header.ID.Segment] = append(holders[header.ID.Segment], machine.Address)
				if checkpoint.IsPart(header.ID.Segment) {
					checkpointBytes += int64(chunkstore.HeaderSize + header.Length)
				} else {
					storedBytes += int64(chunkstore.HeaderSize + header.Length)
				}
			}
		})
	}
	r.runParallel(scans...)
	if err == nil && checkpointBytes != current.CheckpointBytes {
		return fmt.Errorf("the disks have %d bytes of checkpoints, but the shards refer to %d", checkpointBytes, current.CheckpointBytes)
	}
	maps.DeleteFunc(holders, func(id chunkstore.SegmentID, _ []string) bool { return checkpoint.IsPart(id) })
	if err == nil && (storedBytes != current.StoredBytes || len(holders) != current.SegmentCount) {
		var lines []string
		for id := range maps.Keys(holders) {
			lines = append(lines, fmt.Sprintf("%v: %v", id, holders[id]))
		}
		slices.Sort(lines)
		err = fmt.Errorf("the disks have %d bytes in %d segments, but the shards refer to %d bytes in %d segments\n%s",
			storedBytes, len(holders), current.StoredBytes, current.SegmentCount, strings.Join(lines, "\n"))
	}
	return err
}
