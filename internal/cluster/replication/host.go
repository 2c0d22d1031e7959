package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"stripeseal/internal/base/admission"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/transport/rpc"
)

// ErrRolledBack means that the SSD has lost state that it once held durably. It is given to
// Config.OnFailure or returned by Open. The node must wipe the SSD and take a new incarnation.
var ErrRolledBack = errors.New("SSD state is older than what this node has acknowledged")

// Config is the argument of Open.
type Config struct {
	Scheduler   sched.Scheduler
	Logger      *slog.Logger
	NodeID      clustermap.NodeID
	Incarnation uint64
	// Disk is the SSD.
	Disk              device.Disk
	JournalCapacity   int64
	JournalExtentSize int64
	Store             kv.Store
	Server            rpc.Server
	Transport         rpc.Transport
	Application       Application
	Maps              clustermap.Source
	// CanServe, unless nil, is false while the node may be unable to answer clients as a leader. It must not block.
	CanServe func() bool
	// RollbackMarkerStore may be nil.
	RollbackMarkerStore RollbackMarkerStore
	// Governor is nil if nothing is paced.
	Governor *admission.Governor
	// Avoidance is nil if extra work is not limited.
	Avoidance *admission.AvoidanceBudget
	// PeerClocks may be nil.
	PeerClocks PeerClocks
	// OnFailure is called once, in a task of its own, when the SSD has failed, is corrupt or was
	// rolled back. The Host sends nothing afterwards.
	OnFailure func(error)

	// TruncationLogSize is the memory of new log entries that triggers a log truncation. As much again
	// is kept for followers that lag. The default is 64 MiB.
	TruncationLogSize int64
	// SnapshotChunkSize is the size of one snapshot request. The default is 256 KiB.
	SnapshotChunkSize int
	// ScrubInterval is the pause between two verifications of all payloads. The default is one hour.
	ScrubInterval time.Duration
	// StagingCode is chosen for each payload by default. Under load that is 3+2. Three copies then write 1.3 more
	// SSD bytes for each byte, and wait for fewer voters; see journal/decisions/coded-staging.md.
	StagingCode StagingCode
}

// Host runs the replicas of one node.
//
// Locks are taken in this order: structureLock, replica.stateLock, a state machine's mutex,
// replica.mutex or confirmer.mutex, peer.mutex.
type Host struct {
	config      Config
	scheduler   sched.Scheduler
	journal     journal.Journal
	boots       bootHistory
	replicas    registry[clustermap.ShardID, replica]
	peers       registry[clustermap.NodeID, peer]
	self        *peer
	confirmer   confirmer
	counters    stagingCounters
	payloadRate payloadRate
	failure     atomic.Pointer[error]

	// structureLock serializes log truncations and the creation and destruction of replicas.
	structureLock     *sched.Semaphore
	restoreBytes      *sched.Semaphore
	outgoingSnapshots *sched.Semaphore
	incomingSnapshots snapshotSlots

	pollSignal, timerSignal, durableSignal, logTruncationSignal, deferredApplySignal, rollbackMarkerSignal sched.Signal

	tick       tickClock
	activeTick atomic.Int64
	// positionSaveTick is when the ticker last saved the journal positions.
	positionSaveTick int64
	timeoutTicks     atomic.Int64
	// meanRoundTrip is the recent round trip to the median peer.
	meanRoundTrip atomic.Int64
	// commonMarginTicks belongs to the ticker. It is the last result of findCommonMargin.
	commonMarginTicks int64
	// declineLeadershipTick is the tick until which leaders do not hand over to this node.
	declineLeadershipTick atomic.Int64
	// slowSSDTick is the tick until which all leaders on this node count the SSD as slow.
	slowSSDTick atomic.Int64
	// stalledSSDTick is the tick until which they cannot serve with it.
	stalledSSDTick atomic.Int64
	optional       optionalTransfers
	// unrecordedIdentity belongs to the ticker. It is the journal's identity until its record is started, or empty.
	unrecordedIdentity string
	// unrecordedFullIdentity is that with its generation, or "".
	unrecordedFullIdentity string
	// indexCurrentTick belongs to the ticker. It is the last tick without an index backlog.
	indexCurrentTick int64
	hasIndexBacklog  atomic.Bool
	// readStalls belongs to the ticker.
	readStalls device.ReadStallDetector
	isPaced    atomic.Bool
	// isSuspended is set by SetSuspended.
	isSuspended atomic.Bool
	// isStopping is set by HandOver.
	isStopping atomic.Bool
	// hasFinalPosition is set by SaveFinalPosition.
	hasFinalPosition atomic.Bool
	// timerDeadline is when the timer task wakes next.
	timerDeadline atomic.Int64

	// positionSequence is the last durable record with Raft state. Other records do not count, or two
	// idle peers would save each other's journal positions forever.
	positionSequence    atomic.Uint64
	hasUnsavedPositions atomic.Bool
	// lateSequence is the last record whose sync has delayed a commit.
	lateSequence atomic.Uint64
	// payloadSequence is the last record with payloads.
	payloadSequence           atomic.Uint64
	space                     atomic.Uint64
	pendingSize               atomic.Int64
	logSizeSinceLogTruncation atomic.Int64
	// logTruncationCount counts the log truncations that have started.
	logTruncationCount atomic.Int64
	// logTruncationTick is when the last one started.
	logTruncationTick atomic.Int64

	durableMutex    sync.Mutex
	durableReplicas []*replica
}

// Open replays the journal, loads the state machine of every replica and starts serving.
func Open(config Config) (*Host, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.TruncationLogSize = cmp.Or(config.TruncationLogSize, 64<<20)
	config.SnapshotChunkSize = cmp.Or(config.SnapshotChunkSize, 256<<10)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, time.Hour)
	scheduler := config.Scheduler
	h := &Host{
		config: config, scheduler: scheduler, structureLock: sched.NewSemaphore(scheduler, 1),
		outgoingSnapshots: sched.NewSemaphore(scheduler, maxOutgoingSnapshots), restoreBytes: sched.NewSemaphore(scheduler, maxRestoreBytes),
		pollSignal: scheduler.NewSignal(), timerSignal: scheduler.NewSignal(),
		durableSignal: scheduler.NewSignal(), logTruncationSignal: scheduler.NewSignal(),
		deferredApplySignal: scheduler.NewSignal(), rollbackMarkerSignal: scheduler.NewSignal(),
	}
	h.tick.scheduler = scheduler
	h.tick.period.Store(&tickPeriod{tickCount: 1})
	h.timeoutTicks.Store(baseTimeoutTicks)
	h.self = h.getPeer(config.NodeID)
	h.confirmer = confirmer{host: h, nextID: scheduler.Random() >> 16, pending: map[uint64]*confirmation{}}
	if err := h.recoverState(); err != nil {
		return nil, fmt.Errorf("open replication: %w", err)
	}
	config.Server.HandleMessage(rpc.MethodRaftBatch, h.handleBatch)
	h.registerHandler(rpc.MethodRaftSnapshot, h.handleSnapshot)
	h.registerHandler(rpc.MethodReadParts, h.handleReadParts)
	h.registerHandler(rpc.MethodStoreParts, h.handleStoreParts)
	h.registerHandler(rpc.MethodQueryTail, h.handleQueryTail)
	h.registerHandler(rpc.MethodQueryHolder, h.handleQueryHolder)
	h.registerHandler(rpc.MethodCheckRemoval, h.handleCheckRemoval)
	h.registerHandler(rpc.MethodEraseJournal, h.handleErase)
	for _, task := range []func(){h.runTicker, h.runTimers, h.runCompletions, h.runDeferredApplies, h.runLogTruncations, h.runScrub, h.runRollbackMarker} {
		scheduler.Go(task)
	}
	return h, nil
}

func (h *Host) recoverState() error {
	descriptors, err := readDescriptors(h.config.Store, kv.Span{Start: []byte{keyPrefix}, End: []byte{keyPrefix + 1}})
	if err != nil {
		return err
	}
	// The boot history is written after the journal has been created.
	bootFileNames, err := h.config.Disk.List(bootFileName)
	if err != nil {
		return err
	}
	recovered := recovery{states: map[replicaKey]*raftState{}}
	h.journal, err = journal.Open(journal.Config{
		Scheduler: h.scheduler, Disk: h.config.Disk, Capacity: h.config.JournalCapacity,
		ExtentSize: h.config.JournalExtentSize, MustExist: len(bootFileNames) > 0, OnFailure: h.fail,
		OnCorruptPayload: h.handleCorruptPayload, GetIndexSize: h.config.Store.GetTableSize,
		HasLevel3: h.hasLevel3,
	}, recovered.replayRecord)
	if err != nil {
		return err
	}
	if err := recovered.checkStore(descriptors); err != nil {
		return err
	}
	if h.boots, err = recordBoot(&h.config, uint64(h.journal.GetDurableSequence())); err != nil {
		return err
	}
	h.positionSequence.Store(h.boots.getCurrent().sequence)
	for _, recorded := range recovered.positions {
		p := h.getPeer(recorded.node)
		p.positions = append(p.positions, recorded.journalPosition)
	}
	h.journalBoot()
	if err := h.checkRollbackMarker(); err != nil {
		return err
	}
	if err := h.startStoredReplicas(descriptors, recovered.states); err != nil {
		return err
	}
	for _, id := range h.journal.ListPayloads() {
		if h.replicas.get(id.Shard) == nil {
			h.journal.ReleasePayload(id)
		}
	}
	h.refreshUsage()
	return h.checkJournalIdentity()
}

// Bootstrap durably creates this node's replicas of a new cluster, at applied index 1. It skips
// groups that the node has or had in that generation, and does nothing unless initial has this node's incarnation.
func (h *Host) Bootstrap(initial *clustermap.Map) error {
	if node := initial.GetNode(h.config.NodeID); node == nil || node.Incarnation != h.config.Incarnation {
		return nil
	}
	acquireLock(h.structureLock)
	defer h.structureLock.Release(1)
	var created []descriptor
	for _, shard := range append([]clustermap.Shard{initial.Control}, initial.Shards...) {
		bootstrap, isMember := h.newBootstrapDescriptor(initial, &shard)
		if !isMember {
			continue
		}
		existing, err := readDescriptor(h.config.Store, shard.ID)
		if err != nil {
			return err
		}
		isSuperseded := existing.id.getGeneration() < shard.Recovery.Generation
		if predecessor := h.replicas.get(shard.ID); isSuperseded && predecessor != nil {
			predecessor.closeReplica()
		}
		if existing.id == 0 || isSuperseded || h.closeIfEmpty(replicaKey{shard.ID, bootstrap.id}) {
			created = append(created, bootstrap)
		}
	}
	if len(created) == 0 {
		return nil
	}
	for _, d := range created {
		if err := h.clearState(&d); err != nil {
			return err
		}
	}
	if err := h.config.Store.Flush(); err != nil {
		return err
	}
	for _, d := range created {
		if err := h.startReplica(d, raftState{}); err != nil {
			return err
		}
	}
	return h.runLogTruncation()
}

// startStoredReplicas loads several at a time, because each waits for one small read of the SSD after another. The
// first is loaded alone, since it may be that of the control group.
func (h *Host) startStoredReplicas(descriptors []descriptor, states map[replicaKey]*raftState) error {
	const concurrency = 8
	failures := make([]error, len(descriptors))
	start := func(index int) {
		if stored := descriptors[index]; stored.state != stateRemoved {
			state := cmp.Or(states[replicaKey{stored.shard.ID, stored.id}], &raftState{})
			h.logSizeSinceLogTruncation.Add(state.log.getSizeAfter(stored.applied.index) + 1)
			failures[index] = h.startReplica(stored, *state)
		}
	}
	if len(descriptors) == 0 {
		return nil
	}
	if start(0); failures[0] == nil {
		sched.RunLimited(h.scheduler, len(descriptors)-1, concurrency, func(index int) { start(index + 1) })
	}
	return cmp.Or(failures...)
}

// closeIfEmpty closes a replica that a snapshot has created and not completed. A bootstrap node must not
// stay in that state: it counts as a voter, but cannot vote for the leader that would complete it.
func (h *Host) closeIfEmpty(key replicaKey) (isEmpty bool) {
	r := h.findReplica(key)
	if r == nil {
		return false
	}
	acquireLock(r.stateLock)
	r.runLocked(func() {
		if isEmpty = r.node == nil; isEmpty {
			r.state = stateRemoved
		}
	})
	if isEmpty {
		r.discardIncoming()
	}
	r.stateLock.Release(1)
	if isEmpty {
		r.closeReplica()
	}
	return isEmpty
}

// NotifyMapChanged makes the leaders reconcile their groups with Config.Maps without delay.
func (h *Host) NotifyMapChanged() { h.pollSignal.Notify() }

// SetSuspended stops or resumes all Raft traffic of the node. To its groups, a suspended node is
// cut off: they elect other leaders, and do not count its copies.
func (h *Host) SetSuspended(isSuspended bool) { h.isSuspended.Store(isSuspended) }

// isConnected reports whether the node sends and receives batches.
func (h *Host) isConnected() bool { return h.failure.Load() == nil && !h.isSuspended.Load() }

// GetJournalUsage returns the usage of the node's journal.
func (h *Host) GetJournalUsage() journal.Usage { return h.journal.GetUsage() }

func (h *Host) fail(err error) {
	if h.failure.CompareAndSwap(nil, &err) {
		h.scheduler.Go(func() { h.config.OnFailure(err) })
	}
}

// checkStorage takes the node out of service if err, from the store or a state machine, is not nil.
func (h *Host) checkStorage(err error) error {
	if err != nil {
		h.fail(err)
	}
	return err
}

func (h *Host) hasLevel3() bool { return h.config.Maps.GetMap().HasLevel(clustermap.Level3) }

func (h *Host) getPosition() journalPosition {
	current := h.boots.getCurrent()
	current.sequence = h.positionSequence.Load()
	return current
}

func (h *Host) getPeer(node clustermap.NodeID) *peer {
	if p := h.peers.get(node); p != nil {
		return p
	}
	created := newPeer(h, node)
	return h.peers.update(node, func(previous *peer) *peer { return cmp.Or(previous, created) })
}

// findReplica returns nil unless the node has exactly this replica.
func (h *Host) findReplica(key replicaKey) *replica {
	if r := h.replicas.get(key.shard); r != nil && r.key == key {
		return r
	}
	return nil
}

func acquireLock(lock *sched.Semaphore) { lock.Acquire(context.Background(), 1, sched.Forever) }

func raiseTo[T int64 | uint64](variable interface {
	Load() T
	CompareAndSwap(old, replacement T) bool
}, value T) {
	for current := variable.Load(); current < value && !variable.CompareAndSwap(current, value); {
		current = variable.Load()
	}
}
