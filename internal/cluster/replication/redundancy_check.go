package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/transport/rpc"
)

const (
	redundancyCheckPageSize = 8192
	// redundancyCheckRetryTicks separates redundancy checks while a payload has too few copies.
	redundancyCheckRetryTicks = 10
	// replacementTimeout is how long after Settings.RepairDelay a redundancy check waits for an unresponsive voter's
	// successor. That needs one fragment of each payload, where the survivors need three whole copies.
	replacementTimeout = 30 * time.Second
)

// voterCondition is what a redundancy check's result depends on for one voter.
type voterCondition struct {
	id     replicaID
	bootID uint64 // 0 unless the voter is live
	// mayReturn is set for a voter that has been unresponsive for less than Settings.RepairDelay.
	mayReturn bool
	// awaitsReplacement follows it for replacementTimeout, if the cluster has a node to replace the voter.
	awaitsReplacement bool
}

// redundancyCheckState tracks the leader's checks of who holds the retained payloads.
type redundancyCheckState struct {
	conditions [clustermap.VoterCount]voterCondition
	// A redundancy check is needed while completedCount is below requestCount. It starts once index is applied.
	requestCount, completedCount int
	index                        uint64
	// isForced makes the redundancy check restore copies without waiting for unresponsive voters.
	isForced  bool
	isRunning bool
	retryTick int64
	// minCopies is the last result, less one for each voter that has departed since its redundancy check began.
	minCopies int
	// departureCount sums countDepartedVoters over all changes of conditions.
	departureCount int
	// lostPayloads and hasUndecodablePayload are described at Status.
	lostPayloads          []uint64
	hasUndecodablePayload bool
}

// isClean reports that three live voters hold each payload and know the current membership.
func (a *redundancyCheckState) isClean() bool {
	return a.requestCount > 0 && a.completedCount == a.requestCount
}

func (r *replica) requestRedundancyCheck(isForced bool) {
	a := &r.leader.redundancyCheck
	a.requestCount++
	a.index, a.isForced = r.log.getLastIndex(), a.isForced || isForced
}

func (r *replica) pollRedundancyCheck(current *clustermap.Map, tick int64) {
	l, table := r.leader, r.table.Load()
	a := &l.redundancyCheck
	if conditions := table.getVoterConditions(current, tick); conditions != a.conditions || r.payloads.hasLostCopy {
		r.requestRedundancyCheck(r.payloads.hasLostCopy)
		departedCount := table.countDepartedVoters(&a.conditions)
		a.minCopies, a.departureCount = max(a.minCopies-departedCount, 0), a.departureCount+departedCount
		a.conditions, a.retryTick, r.payloads.hasLostCopy = conditions, 0, false
	}
	if a.isClean() || a.isRunning || tick < a.retryTick || table.outgoing != 0 {
		return
	}
	// One redundancy check after the last replacement reads each payload once for all new voters.
	if slices.ContainsFunc(table.members, member.isLearner) && slices.ContainsFunc(a.conditions[:], func(c voterCondition) bool { return c.awaitsReplacement }) {
		return
	}
	a.isRunning = true
	run := &redundancyCheck{replica: r, leader: l, table: table, state: *a, configIndex: r.configIndex, minCopies: clustermap.PayloadCopyCount}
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
			condition.awaitsReplacement = !condition.mayReturn && silence-replacementTimeout < current.Settings.RepairDelay && hasReplacement(current, p.node)
		}
		conditions[count] = condition
		count++
	}
	return conditions
}

// countDepartedVoters returns how many live voters of earlier have since been replaced, become unresponsive or restarted.
func (t *memberTable) countDepartedVoters(earlier *[clustermap.VoterCount]voterCondition) (count int) {
	for _, condition := range earlier {
		index := t.findIndex(condition.id)
		isUnchanged := index >= 0 && t.members[index].isVoter && t.isLive(index) && t.peers[index].bootID.Load()|1 == condition.bootID
		if condition.bootID != 0 && !isUnchanged {
			count++
		}
	}
	return count
}

// getMinCopies returns Status.MinPayloadCopies.
func (a *redundancyCheckState) getMinCopies(table *memberTable) int {
	return max(a.minCopies-table.countDepartedVoters(&a.conditions), 0)
}

// hasReplacement reports whether a group can have all its voters without the unresponsive node.
func hasReplacement(current *clustermap.Map, unresponsive clustermap.NodeID) bool {
	count := 0
	for index := range current.Nodes {
		if node := &current.Nodes[index]; node.ID != unresponsive && node.State == clustermap.NodeUp && !node.IsDraining {
			count++
		}
	}
	return count >= clustermap.VoterCount
}

// redundancyCheck is one run: it queries the live voters and copies the payloads that have too few holders.
type redundancyCheck struct {
	replica     *replica
	leader      *leaderState
	table       *memberTable
	state       redundancyCheckState
	configIndex uint64
	// answering is the indexes in table of the voters that have answered every query, this one first.
	answering []int
	// hasFailed means that there is no result; isIncomplete that a live voter is missing from it.
	hasFailed, isIncomplete bool
	assumedCount            int
	minCopies               int
	lostPayloads            []uint64
	hasUndecodablePayload   bool
}

func (a *redundancyCheck) execute() {
	r := a.replica
	for _, condition := range a.state.conditions {
		if condition.bootID != 0 {
			a.answering = append(a.answering, a.table.findIndex(condition.id))
		} else if condition.mayReturn && !a.state.isForced || condition.awaitsReplacement {
			a.assumedCount++
		}
	}
	if self := slices.IndexFunc(a.answering, a.table.self.contains); self > 0 {
		a.answering[0], a.answering[self] = a.answering[self], a.answering[0]
	}
	references := a.listRetained()
	for start := 0; start == 0 || start < len(references); start += redundancyCheckPageSize {
		a.redundancyCheckPage(references[start:min(len(references), start+redundancyCheckPageSize)])
	}
	r.runLocked(func() {
		state := &a.leader.redundancyCheck
		state.isRunning = false
		if !a.hasFailed {
			departedCount := state.departureCount - a.state.departureCount
			state.minCopies, state.lostPayloads = max(a.minCopies-departedCount, 0), a.lostPayloads
			state.hasUndecodablePayload = a.hasUndecodablePayload
		}
		if a.hasFailed || a.isIncomplete || a.minCopies < clustermap.PayloadCopyCount {
			if state.conditions == a.state.conditions {
				state.retryTick = r.host.tick.Load() + redundancyCheckRetryTicks
			}
		} else if state.completedCount = a.state.requestCount; state.isClean() {
			state.isForced = false
		}
	})
}

// listRetained first waits for the entries that were in flight when the redundancy check was requested.
func (a *redundancyCheck) listRetained() (references []PayloadRef) {
	r := a.replica
	a.hasFailed = !r.waitForApplied(a.state.index, time.Second)
	r.runLocked(func() { references = slices.Collect(maps.Values(r.payloads.retained)) })
	slices.SortFunc(references, func(x, y PayloadRef) int { return cmp.Compare(x.Index, y.Index) })
	return references
}

func (a *redundancyCheck) redundancyCheckPage(references []PayloadRef) {
	r := a.replica
	if a.hasFailed = a.hasFailed || r.leadingTerm.Load() != a.leader.term; a.hasFailed {
		return
	}
	holdings := a.queryHolders(references)
	var deficient, restorable []PayloadRef
	var deficientHoldings, restorableHoldings [][]partTag
	r.runLocked(func() {
		for index, reference := range references {
			count := countFragments(holdings[index]).countCopies()
			if count >= clustermap.PayloadCopyCount || r.payloads.retained[reference.Index] != reference {
				continue
			}
			a.leader.redundancyCheck.minCopies = min(a.leader.redundancyCheck.minCopies, count)
			deficient = append(deficient, reference)
			deficientHoldings = append(deficientHoldings, holdings[index])
			if count+a.assumedCount < clustermap.PayloadCopyCount {
				restorable = append(restorable, reference)
				restorableHoldings = append(restorableHoldings, holdings[index])
			}
		}
	})
	for len(restorable) > 0 && r.leadingTerm.Load() == a.leader.term {
		count := countCallPayloads(restorable)
		a.restorePayloads(restorable[:count], restorableHoldings[:count])
		restorable, restorableHoldings = restorable[count:], restorableHoldings[count:]
	}
	r.runLocked(func() {
		for index, reference := range deficient {
			if r.payloads.retained[reference.Index] != reference {
				continue
			}
			count := countFragments(deficientHoldings[index]).countCopies()
			a.minCopies = min(a.minCopies, count)
			isUndecodable := count == 0 && len(a.answering) == clustermap.VoterCount
			a.hasUndecodablePayload = a.hasUndecodablePayload || isUndecodable
			if isUndecodable && clustermap.GetGeneration(reference.Term) < clustermap.GetGeneration(a.leader.term) {
				a.lostPayloads = append(a.lostPayloads, reference.Index)
			}
		}
	})
}

func (a *redundancyCheck) callMember(index int, method rpc.Method, body ...[]byte) ([]byte, error) {
	return a.replica.host.callPeer(a.table.peers[index], method, replicaKey{a.replica.key.shard, a.table.members[index].id}, body...)
}

// queryHolders sends the configuration index and each payload's term and index. The response has
// whether the voter has made that index durable, and a partTag for each payload. The result has
// the tags of each payload, by member.
func (a *redundancyCheck) queryHolders(references []PayloadRef) [][]partTag {
	body := appendUvarints(nil, a.configIndex, uint64(len(references)))
	for _, reference := range references {
		body = appendUvarints(body, reference.Term, reference.Index)
	}
	responses := make([][]byte, len(a.table.members))
	sched.RunParallel(a.replica.host.scheduler, len(a.answering), func(index int) {
		responses[a.answering[index]], _ = a.callMember(a.answering[index], rpc.MethodQueryHolder, body)
	})
	holdings := slices.Collect(slices.Chunk(make([]partTag, len(references)*len(a.table.members)), len(a.table.members)))
	a.answering = slices.DeleteFunc(a.answering, func(memberIndex int) bool {
		response := responses[memberIndex]
		if len(response) != 1+len(references) {
			if a.isIncomplete = true; !a.state.isForced {
				a.assumedCount++
			}
			return true
		}
		a.isIncomplete = a.isIncomplete || response[0] == 0
		for index, tag := range response[1:] {
			holdings[index][memberIndex] = partTag(tag)
		}
		return false
	})
	return holdings
}

// handleQueryHolder reports only durable copies.
func (h *Host) handleQueryHolder(key replicaKey, reader *wire.Reader) ([]byte, error) {
	r, configIndex := h.findReplica(key), reader.Uvarint()
	if r == nil {
		return nil, errReplicaMissing
	}
	r.waitForApplied(configIndex, 3*tickInterval)
	response := make([]byte, 1+reader.Int(redundancyCheckPageSize))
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
			response[1+index] = byte(h.getLocalTag(journal.PayloadID{Shard: key.shard, Term: reader.Uvarint(), Index: reader.Uvarint()}))
		}
		sequence = max(sequence, journal.Sequence(h.payloadSequence.Load()))
	})
	if reader.Err() != nil {
		return nil, reader.Err()
	}
	return response, h.syncThrough(sequence)
}
