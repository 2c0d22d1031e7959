package status

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clock"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/health"
	"stripeseal/internal/shard"
	"stripeseal/internal/transport/rpc"
)

const (
	reportTimeout = 1500 * time.Millisecond
	// settleTimeout bounds the repeats of a collection that met an election or a map change. A
	// shard without a leader is missing from the sums, so it is worth the wait.
	settleTimeout  = 3 * time.Second
	settleInterval = 100 * time.Millisecond
	// lagTimeout bounds the repeats while all nodes are well but a shard is behind. Among thousands of
	// busy shards, one standby is often late for a moment.
	lagTimeout = time.Second
	// hedgeDelay is how long a node may stay unresponsive before the next one is asked for the map.
	hedgeDelay = 50 * time.Millisecond
)

// ReportRequest asks a node for its report.
type ReportRequest struct {
	IncludesMap bool `json:"includes_map"`
	// Stopped is the nodes of a CheckStop.
	Stopped []clustermap.NodeID `json:"stopped,omitempty"`
	// ProbedShards makes the response have only CommittingShards. Earlier releases ignore it.
	ProbedShards []clustermap.ShardID `json:"probed_shards,omitempty"`
}

// NodeReport is a node's state at the time of the request.
type NodeReport struct {
	control.NodeCounters
	Program
	ClusterID    string `json:"cluster_id"`
	StorageEpoch uint64 `json:"storage_epoch"`
	MapVersion   uint64 `json:"map_version"`
	IndexBytes   int64  `json:"index_bytes,omitempty"`
	// NodesVersion is the last version, up to MapVersion, that changed a node.
	NodesVersion uint64          `json:"nodes_version"`
	Map          *clustermap.Map `json:"map,omitempty"`
	// Control and Shards are the groups that the node leads.
	Control *control.GroupReport `json:"control,omitempty"`
	Shards  []shard.Report       `json:"shards,omitempty"`
	// Followers is control.Agent.ListFollowers.
	Followers []clustermap.Follower `json:"followers,omitempty"`
	// PlannedVoterCount is control.Agent.CountPlannedVoters of the request's Stopped, if it has any and Control is set.
	PlannedVoterCount *int `json:"planned_voter_count,omitempty"`
	// PlannedRackVoterCount is control.Agent.CountPlannedRackVoters, if Control is set.
	PlannedRackVoterCount *int `json:"planned_rack_voter_count,omitempty"`
	// Groups is the membership of every group that the node leads, the children of unfinished splits included.
	Groups []control.GroupReport `json:"groups,omitempty"`
	// FollowedLeaders is replication.Host.ListFollowedLeaders.
	FollowedLeaders map[clustermap.ShardID]clustermap.NodeID `json:"followed_leaders,omitempty"`
	// CommittingShards is shard.Service.ProbeShards of the request's ProbedShards. It is nil without a probe.
	CommittingShards []clustermap.ShardID `json:"committing_shards,omitzero"`
	// IsStopping means that the node is about to exit.
	IsStopping bool `json:"is_stopping,omitempty"`
	// IsLeaseExpired is the inverse of control.Agent.HasCurrentCredentials.
	IsLeaseExpired bool `json:"is_lease_expired,omitempty"`
	// Refusal is shard.Service.GetRefusal.
	Refusal string `json:"refusal,omitempty"`
	// SSDFill is described at Node.
	SSDFill SSDFill `json:"ssd_fill,omitempty"`
	// AuditFailure is described at Node.
	AuditFailure string `json:"audit_failure,omitempty"`
	// UnresponsiveDevices names the devices in service that have failed the probe of a CheckStop.
	UnresponsiveDevices []string `json:"unresponsive_devices,omitempty"`
	// Observations is health.Prober.ListObservations, and NewObservations has the probes of a CheckStop.
	// A node of feature level 2 omits both.
	Observations    []health.Observation `json:"observations,omitempty"`
	NewObservations []health.Observation `json:"new_observations,omitempty"`
	// DeviceInfos is indexed like NodeCounters.Devices.
	DeviceInfos []DeviceInfo `json:"device_infos"`
	// SetAside is described at Node.
	SetAside             []string        `json:"set_aside,omitempty"`
	JournalUsedBytes     int64           `json:"journal_used_bytes"`
	JournalCapacityBytes int64           `json:"journal_capacity_bytes"`
	Certificates         []Certificate   `json:"certificates,omitempty"`
	Latency              latency.Summary `json:"latency,omitzero"`
	// OldestUsage is nil unless the node has a sample of the last week.
	OldestUsage *UsageSample `json:"oldest_usage,omitempty"`
	// ClockError is clock.Reading.LocalError.
	ClockError time.Duration `json:"clock_error,omitempty"`
	Time       clock.Report  `json:"time,omitzero"`
}

// isInService reports whether the node has answered, and has a working SSD.
func (r *NodeReport) isInService() bool {
	return r != nil && (len(r.DeviceInfos) == 0 || r.DeviceInfos[0].Failure == "")
}

type collector struct {
	scheduler sched.Scheduler
	transport rpc.Transport
	stopped   []clustermap.NodeID
	// deadline ends the repeats.
	deadline time.Duration
	// keepsReports enables view.addEarlierReports.
	keepsReports bool

	mutex sync.Mutex
	// failures has the error of each address that has not answered. It is asked again only if
	// it failed at once, as a node that is starting does, which may be the next leader.
	failures map[string]failure
	// isRetried has the addresses of retryLateLeaders.
	isRetried map[string]bool
}

type failure struct {
	err      error
	isPrompt bool
}

// Collect asks every node of the cluster at addresses for its report. It returns a Status with
// HealthUnavailable if none answers.
func Collect(ctx context.Context, scheduler sched.Scheduler, transport rpc.Transport, addresses []string) *Status {
	c := newCollector(scheduler, transport)
	source := c.findMap(ctx, addresses)
	if source == nil {
		return c.explainLeaseRefusals(c.describeOutage(addresses))
	}
	c.keepsReports = true
	observed := c.collectView(ctx, source)
	c.probeDoubtfulShards(ctx, observed)
	summary := observed.summarize(c.recordCounters(ctx, observed), scheduler.WallTime())
	c.addUsage(ctx, summary, observed)
	summary.correctLiveBytes()
	return c.explainLeaseRefusals(summary)
}

func newCollector(scheduler sched.Scheduler, transport rpc.Transport) *collector {
	return &collector{scheduler: scheduler, transport: transport, failures: map[string]failure{}, isRetried: map[string]bool{}, deadline: scheduler.Now() + settleTimeout}
}

// collectView asks the nodes in the map of source, and again while the cluster changes.
func (c *collector) collectView(ctx context.Context, source *NodeReport) *view {
	scheduler := c.scheduler
	var previous *view
	for lagDeadline := sched.Forever; ; {
		view := newView(source.Map, source.NodesVersion, c.getReports(ctx, source.Map))
		if previous != nil && c.keepsReports {
			view.addEarlierReports(previous)
		}
		newest := view.findNewerMap()
		lagDeadline = min(lagDeadline, scheduler.Now()+lagTimeout)
		isLagging := view.hasEarlierReports || view.hasOutdatedReport() || view.isOnlyLagging()
		isSettling := view.isSettling() || c.stopped == nil && view.isFinishingSplit() || scheduler.Now() < lagDeadline && isLagging
		isRetrying := previous != nil && scheduler.Now() < c.deadline && c.retryLateLeaders(previous, view)
		if (newest == nil && !isSettling && !isRetrying) || scheduler.Now() >= c.deadline || ctx.Err() != nil {
			return view
		}
		previous = view
		if newest == nil {
			sched.Sleep(scheduler, settleInterval)
		} else if report := c.getReport(ctx, newest.Address, true); report != nil {
			source = report
		}
	}
}

func (c *collector) getFailure(address string) failure {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failures[address]
}

func (c *collector) getTimeout(address string) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRetried[address] {
		return lateReportTimeout
	}
	return reportTimeout
}

// getReport returns nil if the node does not answer.
func (c *collector) getReport(ctx context.Context, address string, includesMap bool) *NodeReport {
	if last := c.getFailure(address); last.err != nil && !last.isPrompt {
		return nil
	}
	startedAt, timeout := c.scheduler.Now(), c.getTimeout(address)
	report, err := rpc.CallJSON[*NodeReport](ctx, c.transport, address, rpc.MethodGetReport, timeout, ReportRequest{IncludesMap: includesMap, Stopped: c.stopped})
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.failures[address] = failure{err: err, isPrompt: c.scheduler.Now()-startedAt < settleInterval}
		return nil
	}
	return report
}

// findMap returns the first report, with its map, that a node at addresses sends, or nil.
func (c *collector) findMap(ctx context.Context, addresses []string) *NodeReport {
	var mutex sync.Mutex
	var found *NodeReport
	finishedCount := 0
	finished := c.scheduler.NewSignal()
	for startedCount := 0; ; {
		mutex.Lock()
		report, isExhausted := found, finishedCount == len(addresses)
		mutex.Unlock()
		if report != nil || isExhausted || ctx.Err() != nil {
			return report
		}
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			startedCount++
			c.scheduler.Go(func() {
				report := c.getReport(ctx, address, true)
				mutex.Lock()
				defer mutex.Unlock()
				if finishedCount++; report != nil && report.Map != nil {
					found = report
				}
				finished.Notify()
			})
		}
		finished.Wait(ctx, hedgeDelay)
	}
}

func (c *collector) describeOutage(addresses []string) *Status {
	outage := newStatus()
	outage.lowerHealth(HealthUnavailable, "none of %d nodes answers", len(addresses))
	for _, address := range addresses {
		err := c.getFailure(address).err
		remote, _ := errors.AsType[rpc.RemoteError](err)
		if errors.Is(err, rpc.ErrDenied) || remote == rpc.RemoteError(control.ErrNotAdmin.Error()) {
			outage.IsDenied = true
			outage.lowerHealth(HealthUnavailable, "%s: %v", address, err)
			return outage
		}
	}
	if index := slices.IndexFunc(addresses, func(address string) bool { return c.getFailure(address).err != nil }); index >= 0 {
		outage.lowerHealth(HealthUnavailable, "%v", c.getFailure(addresses[index]).err)
	}
	return outage
}

// getReports returns the report of the node with ID n at index n-1, or nil.
func (c *collector) getReports(ctx context.Context, current *clustermap.Map) []*NodeReport {
	reports := make([]*NodeReport, len(current.Nodes))
	sched.RunParallel(c.scheduler, len(reports), func(index int) {
		if node := &current.Nodes[index]; node.State != clustermap.NodeRemoved {
			if report := c.getReport(ctx, node.Address, false); report != nil && report.Node == node.ID && report.ClusterID == current.ClusterID {
				reports[index] = report
			}
		}
	})
	return reports
}

// recordCounters commits the reported counters before they are shown, so that no later status
// shows less. It returns the records of all nodes, or nil if no member of the control group answers.
func (c *collector) recordCounters(ctx context.Context, observed *view) []control.CounterRecord {
	var counters []control.NodeCounters
	members := observed.clusterMap.Control.Nodes
	if leader := observed.controlLeader; leader != 0 {
		members = slices.Concat([]clustermap.NodeID{leader}, members)
		for _, report := range observed.nodes {
			if report != nil {
				counters = append(counters, report.NodeCounters)
			}
		}
	}
	for _, id := range members {
		if observed.nodes[id-1].isInService() {
			if records, err := control.RecordCounters(ctx, c.transport, observed.clusterMap.GetNode(id).Address, counters); err == nil {
				return records
			}
			counters = nil
		}
	}
	return nil
}
