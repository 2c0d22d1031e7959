package replication

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/journal"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
	"stripeseal/internal/wire"
)

const (
	auditPageSize = 8192
	// auditRetryTicks separates audits while a payload has too few copies.
	auditRetryTicks = 10
	// maxRepairBytes bounds the payloads that a node is copying; maxRepairCount those of one group.
	maxRepairBytes = 16 << 20
	maxRepairCount = 32
	// A node that serves clients copies restoreBytesPerSecond of payloads. Each counts as at least
	// minRestoreSize, for its calls and its sync. See journal/failover.md.
	restoreBytesPerSecond = 32 << 20
	minRestoreSize        = 128 << 10
)

// voterCondition is what an audit's result depends on for one voter.
type voterCondition struct {
	id     replicaID
	bootID uint64 // 0 unless the voter is live
	// mayReturn is set for a voter that has been silent for less than Settings.RepairDelay.
	mayReturn bool
}

// auditState tracks the leader's checks of who holds the retained payloads.
type auditState struct {
	conditions [clustermap.VoterCount]voterCondition
	// An audit is needed while completedCount is below requestCount. It starts once index is applied.
	requestCount, completedCount int
	index                        uint64
	// isForced makes the audit restore copies without waiting for silent voters.
	isForced  bool
	isRunning bool
	retryTick int64
	minCopies int
}

// isClean reports that three live voters hold each payload and know the current membership.
func (a *auditState) isClean() bool { return a.requestCount > 0 && a.completedCount == a.requestCount }

func (r *replica) requestAudit(isForced bool) {
	a := &r.leader.audit
	a.requestCount++
	a.index, a.isForced = r.log.getLastIndex(), a.isForced || isForced
}

func (r *replica) pollAudit(current *clustermap.Map, tick int64) {
	l, table := r.leader, r.table.Load()
	a := &l.audit
	if conditions := table.getVoterConditions(current, tick); conditions != a.conditions || r.payloads.hasLostCopy {
		r.requestAudit(r.payloads.hasLostCopy)
		a.conditions, a.retryTick, r.payloads.hasLostCopy = conditions, 0, false
	}
	if a.isClean() || a.isRunning || tick < a.retryTick || table.outgoing != 0 {
		return
	}
	a.isRunning = true
	run := &audit{replica: r, leader: l, table: table, state: *a, configIndex: r.configIndex, minCopies: clustermap.PayloadCopyCount}
	r.host.scheduler.Go(run.execute)
}

func (t *memberTable) getVoterConditions(current *clustermap.Map, tick int64) (conditions [clustermap.VoterCount]voterCondition) {
	count := 0
	for index, m := range t.members {
		if !m.isVoter || count == len(conditions) {
			continue
		}
		condition, p := voterCondition{id: m.id}, t.peers[index]
		if t.isLive(index) {
			condition.bootID = p.bootID.Load() | 1
		} else if !p.isLive.Load() && p != p.host.self {
			silence := time.Duration(tick-p.livenessTick.Load()) * tickInterval
			condition.mayReturn = current == nil || silence < current.Settings.RepairDelay
		}
		conditions[count] = condition
		count++
	}
	return conditions
}

// audit is one run: it queries the live voters and copies the payloads that have too few holders.
type audit struct {
	replica     *replica
	leader      *leaderState
	table       *memberTable
	state       auditState
	configIndex uint64
	// answering is the indexes in table of the voters that have answered every query, this one first.
	answering []int
	// hasFailed means that there is no result; isIncomplete that a live voter is missing from it.
	hasFailed, isIncomplete bool
	assumedCount            int
	minCopies               int
}

func (a *audit) execute() {
	r := a.replica
	for _, condition := range a.state.conditions {
		if condition.bootID != 0 {
			a.answering = append(a.answering, a.table.findIndex(condition.id))
		} else if condition.mayReturn && !a.state.isForced {
			a.assumedCount++
		}
	}
	if self := slices.IndexFunc(a.answering, a.table.self.contains); self > 0 {
		a.answering[0], a.answering[self] = a.answering[self], a.answering[0]
	}
	references := a.listRetained()
	for start := 0; start == 0 || start < len(references); start += auditPageSize {
		a.auditPage(references[start:min(len(references), start+auditPageSize)])
	}
	r.runLocked(func() {
		state := &a.leader.audit
		state.isRunning = false
		if !a.hasFailed {
			state.minCopies = a.minCopies
		}
		if a.hasFailed || a.isIncomplete || a.minCopies < clustermap.PayloadCopyCount {
			if state.conditions == a.state.conditions {
				state.retryTick = r.host.tick.Load() + auditRetryTicks
			}
		} else if state.completedCount = a.state.requestCount; state.isClean() {
			state.isForced = false
		}
	})
}

// listRetained first waits for the entries that were in flight when the audit was requested.
func (a *audit) listRetained() (references []PayloadRef) {
	r := a.replica
	a.hasFailed = !r.waitForApplied(a.state.index, time.Second)
	r.runLocked(func() { references = slices.Collect(maps.Values(r.payloads.retained)) })
	slices.SortFunc(references, func(x, y PayloadRef) int { return cmp.Compare(x.Index, y.Index) })
	return references
}

func (a *audit) auditPage(references []PayloadRef) {
	r := a.replica
	if a.hasFailed = a.hasFailed || r.leadingTerm.Load() != a.leader.term; a.hasFailed {
		return
	}
	holders := a.queryHolders(references)
	var deficient []int
	r.runLocked(func() {
		for index, reference := range references {
			if count := holders[index].getCount(); count < clustermap.PayloadCopyCount && r.payloads.retained[reference.Index] == reference {
				deficient = append(deficient, index)
				a.leader.audit.minCopies = min(a.leader.audit.minCopies, count)
			}
		}
	})
	sched.RunLimited(r.host.scheduler, len(deficient), maxRepairCount, func(index int) {
		a.restoreCopies(references[deficient[index]], &holders[deficient[index]])
	})
	r.runLocked(func() {
		for _, index := range deficient {
			if r.payloads.retained[references[index].Index] == references[index] {
				a.minCopies = min(a.minCopies, holders[index].getCount())
			}
		}
	})
}

func (a *audit) callMember(index int, method rpc.Method, body ...[]byte) ([]byte, error) {
	return a.replica.host.callPeer(a.table.peers[index], method, replicaKey{a.replica.key.shard, a.table.members[index].id}, body...)
}

// queryHolders sends the configuration index and each payload's term and index. The response has
// whether the voter has made that index durable, and one byte for each payload.
func (a *audit) queryHolders(references []PayloadRef) []memberSet {
	body := appendUvarints(nil, a.configIndex, uint64(len(references)))
	for _, reference := range references {
		body = appendUvarints(body, reference.Term, reference.Index)
	}
	responses := make([][]byte, len(a.table.members))
	sched.RunParallel(a.replica.host.scheduler, len(a.answering), func(index int) {
		responses[a.answering[index]], _ = a.callMember(a.answering[index], methodQueryHolder, body)
	})
	holders := make([]memberSet, len(references))
	a.answering = slices.DeleteFunc(a.answering, func(memberIndex int) bool {
		response := responses[memberIndex]
		if len(response) != 1+len(references) {
			if a.isIncomplete = true; !a.state.isForced {
				a.assumedCount++
			}
			return true
		}
		a.isIncomplete = a.isIncomplete || response[0] == 0
		for index, isHeld := range response[1:] {
			holders[index] |= memberSet(isHeld&1) << memberIndex
		}
		return false
	})
	return holders
}

func (a *audit) restoreCopies(reference PayloadRef, holders *memberSet) {
	r, h := a.replica, a.replica.host
	isRestored := func() bool { return holders.getCount()+a.assumedCount >= clustermap.PayloadCopyCount }
	isNeeded := func() (isRetained bool) {
		r.runLocked(func() { isRetained = r.payloads.retained[reference.Index] == reference })
		return isRetained && r.leadingTerm.Load() == a.leader.term
	}
	if isRestored() || !isNeeded() {
		return
	}
	if h.waitForRestoreTurn(reference.Size); !isNeeded() {
		return
	}
	h.repairBytes.Acquire(context.Background(), int64(reference.Size), sched.Forever)
	defer h.repairBytes.Release(int64(reference.Size))
	var content []byte
	for _, index := range a.answering {
		space := a.table.peers[index].getSpace()
		if a.table.self.contains(index) {
			space = h.getSpace()
		}
		if holders.contains(index) || isRestored() || !space.hasRoom(reference.Size, reserveLimit) {
			continue
		}
		if content == nil {
			var err error
			if content, err = r.ReadPayload(reference, 0, reference.Size, reference.Checksum, device.CauseRepair); err != nil {
				return
			}
		}
		header := wire.AppendUint32(appendUvarints(nil, reference.Term, reference.Index), reference.Checksum)
		if _, err := a.callMember(index, methodStorePayload, header, content); err == nil {
			*holders |= 1 << index
		}
	}
}

// waitForRestoreTurn paces the copies of payloads. After the loss of a node, every shard that it had
// would otherwise copy thousands of single tiles at once.
func (h *Host) waitForRestoreTurn(size int) {
	if !h.isActive(h.tick.Load()) {
		return
	}
	now, cost := h.scheduler.Now(), time.Duration(max(size, minRestoreSize))*time.Second/restoreBytesPerSecond
	raiseTo(&h.nextRestoreTime, int64(now))
	sched.Sleep(h.scheduler, time.Duration(h.nextRestoreTime.Add(int64(cost)))-cost-now)
}

// handleQueryHolder reports only durable copies.
func (h *Host) handleQueryHolder(key replicaKey, reader *wire.Reader) ([]byte, error) {
	r, configIndex := h.findReplica(key), reader.Uvarint()
	if r == nil {
		return nil, errReplicaMissing
	}
	r.waitForApplied(configIndex, 3*tickInterval)
	response := make([]byte, 1+reader.Int(auditPageSize))
	var sequence journal.Sequence
	r.runLocked(func() {
		r.payloads.hasLostCopy = false
		if r.state != stateRemoved && r.commit >= configIndex {
			response[0] = 1
			if r.durableCommit < configIndex {
				sequence = r.writeHardState(false)
			}
		}
		for index := range response[1:] {
			if h.journal.HasPayload(journal.PayloadID{Shard: key.shard, Term: reader.Uvarint(), Index: reader.Uvarint()}) {
				response[1+index] = 1
			}
		}
		sequence = max(sequence, journal.Sequence(h.payloadSequence.Load()))
	})
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	return response, h.syncThrough(sequence)
}

// handleStorePayload ignores a payload that the replica has released already.
func (h *Host) handleStorePayload(key replicaKey, reader *wire.Reader) (_ []byte, err error) {
	r := h.findReplica(key)
	id := journal.PayloadID{Shard: key.shard, Term: reader.Uvarint(), Index: reader.Uvarint()}
	checksum, content := reader.Uint32(), reader.Rest()
	switch {
	case r == nil:
		return nil, errReplicaMissing
	case reader.Err() != nil || len(content) > MaxPayloadSize || wire.Checksum(content) != checksum:
		return nil, wire.ErrMalformed
	case !packSpace(h.refreshUsage()).hasRoom(len(content), reserveLimit):
		return nil, ErrStagingFull
	}
	var sequence journal.Sequence
	r.runLocked(func() {
		if r.state == stateRemoved {
			err = errReplicaMissing
		} else if !r.payloads.isLoaded || id.Index > r.applyingIndex || r.payloads.retained[id.Index].Term == id.Term {
			sequence = h.journal.Append(journal.Record{
				Log: emptyRecord, Cause: device.CauseRepair,
				Payloads: []journal.Payload{{ID: id, Parts: [][]byte{content}, Checksum: checksum}},
			})
			raiseTo(&h.payloadSequence, uint64(sequence))
			h.logSizeSinceCheckpoint.Add(1)
		}
	})
	if err != nil {
		return nil, err
	}
	return nil, h.syncThrough(sequence)
}
