package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/object"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/transport/rpc"
)

const (
	// settleTime is how long a group must lack a quorum, so that nodes which are starting count.
	settleTime   = 4 * time.Second
	pollInterval = 250 * time.Millisecond
	// stabilityTimeout bounds the wait for two consecutive surveys in which the same nodes are unresponsive to all others.
	stabilityTimeout = 20 * time.Second
	// electionTimeout bounds the wait for the leaders of recovered groups.
	electionTimeout = 30 * time.Second
	// surveyTimeout bounds a survey of running replicas, and copyTimeout each call that reads whole indexes.
	surveyTimeout = 5 * time.Second
	copyTimeout   = 2 * time.Hour
	// callConcurrency limits the nodes or groups that the coordinator works on at a time.
	callConcurrency = 64
)

// Config is the parts of a node that a recovery uses.
type Config struct {
	// Audit may be nil.
	Audit          *audit.Recorder
	Scheduler      sched.Scheduler
	Logger         *slog.Logger
	Identity       control.Identity
	Agent          *control.Agent
	Host           *replication.Host
	SetAsideStates SetAsideStates
	Transport      rpc.Transport
	Objects        *object.Collector
	// GetTime returns the time that audit records get.
	GetTime func() time.Time
	// CreateBucket is that of a client with all permissions.
	CreateBucket func(ctx context.Context, name string) error
	// SweepUploads frees the pieces that no object refers to, by clocks that are read after startedAt.
	SweepUploads func(startedAt time.Duration)
	// ListNodeSecrets returns the secrets that may have encrypted the map in checkpoints.
	ListNodeSecrets func() []string
	// Server takes the handlers for other nodes, and ClientServer those that authorize clients.
	Server, ClientServer rpc.Server
}

// Service is one node's part in recoveries: as a participant, and as the coordinator for a command.
type Service struct {
	Config
	router *router.Router
	// executionLock makes a repeated command wait for the execution of an interrupted one.
	executionLock, setAsideLock *sched.Semaphore
}

// Serve adds the handlers, and starts the objectChecker.
func Serve(config Config) {
	s := &Service{
		Config: config, router: router.New(config.Scheduler, config.Transport, config.Agent),
		executionLock: sched.NewSemaphore(config.Scheduler, 1), setAsideLock: sched.NewSemaphore(config.Scheduler, 1),
	}
	rpc.HandleJSON(config.Server, rpc.MethodSurveyReplicas, s.handleSurvey)
	rpc.HandleJSON(config.Server, rpc.MethodSalvageReplicas, s.handleSalvage)
	rpc.HandleJSON(config.Server, rpc.MethodForceMembers, s.handleForce)
	rpc.HandleJSONFrom(config.ClientServer, rpc.MethodListLostTiles, s.auditPage)
	handleAdmin(s, rpc.MethodPlanRecovery, func(_ string, request planRequest) (*Plan, error) {
		_, plan, err := s.planRecovery(request, selectAll)
		if brokenLink, isBroken := errors.AsType[*brokenLinkError](err); isBroken && request.AcceptsRedirect {
			return &Plan{Redirect: brokenLink.observer.Address}, nil
		}
		return plan, err
	})
	handleAdmin(s, rpc.MethodExecuteRecovery, s.executeRecovery)
	handleAdmin(s, rpc.MethodAbortLostUpload, s.handleAbort)
	handleAdmin(s, rpc.MethodSalvageTiles, s.handleTileSalvage)
	handleAdmin(s, rpc.MethodMarkLossReported, s.markReported)
	handleAdmin(s, rpc.MethodProbeCoordinator, func(string, struct{}) (struct{}, error) { return struct{}{}, nil })
	config.Scheduler.Go((&objectChecker{service: s}).runRounds)
}

func acquireLock(lock *sched.Semaphore) { lock.Acquire(context.Background(), 1, sched.Forever) }

func handleAdmin[In, Out any](s *Service, method rpc.Method, handler func(accessKey string, request In) (Out, error)) {
	rpc.HandleJSONFrom(s.ClientServer, method, func(sender rpc.Sender, request In) (response Out, err error) {
		defer func() {
			isChange := method == rpc.MethodExecuteRecovery || method == rpc.MethodAbortLostUpload || method == rpc.MethodSalvageTiles
			if isChange || errors.Is(err, control.ErrNotAdmin) {
				event := audit.Event{Caller: audit.NewRPCCaller(sender.AccessKey, sender.Source), Action: audit.ActionRecover, Outcome: control.ClassifyAct(err)}
				var arguments any = request
				if salvage, isSalvage := arguments.(salvageRequest); isSalvage {
					arguments = map[string]int{audit.SalvageArgument: len(salvage.Keys)} // No purge would find the keys there.
				}
				s.Audit.AddAct(event, arguments)
			}
		}()
		if sender.AccessKey != "" && !s.Agent.HasCurrentCredentials() {
			s.Agent.WaitForLease() // The node may have just started.
		}
		if err := s.Agent.AuthorizeWithLease(sender.AccessKey, ""); err != nil {
			return response, err
		}
		// Only a holder of the node secret may have this node dial other addresses with it.
		if options, isPlanned := any(request).(interface{ hasAddresses() bool }); isPlanned && options.hasAddresses() && sender.AccessKey != "" {
			return response, errors.New("a recovery with a list of nodes needs the node secret")
		}
		acquireLock(s.executionLock)
		defer s.executionLock.Release(1)
		return handler(sender.AccessKey, request)
	})
}

// surveyNodes asks every node of the newest map that any of them has.
func (s *Service) surveyNodes(request surveyRequest) (*survey, error) {
	for {
		current := s.Agent.GetMap()
		result := &survey{clusterMap: current, nodes: make([]nodeSurvey, len(current.Nodes)), time: s.Scheduler.WallTime()}
		failures := make([]error, len(current.Nodes))
		sched.RunLimited(s.Scheduler, len(current.Nodes), callConcurrency, func(index int) {
			if node := &current.Nodes[index]; node.State != clustermap.NodeRemoved {
				result.nodes[index], failures[index] = s.surveyNode(node, request)
			}
		})
		if err := errors.Join(failures...); err != nil {
			return nil, err
		}
		newestIndex := int(s.Identity.NodeID - 1)
		for index := range result.nodes {
			if result.nodes[index].MapVersion > result.nodes[newestIndex].MapVersion {
				newestIndex = index
			}
		}
		if err := s.Agent.FetchMap(current.Nodes[newestIndex].Address); err != nil {
			return nil, fmt.Errorf("fetch the map of node %d: %w", newestIndex+1, err)
		}
		result.clusterMap = s.Agent.GetMap()
		isSameNode := func(a, b clustermap.Node) bool { return a.Incarnation == b.Incarnation && a.Address == b.Address }
		if slices.EqualFunc(current.Nodes, result.clusterMap.Nodes, isSameNode) {
			return result, nil
		}
	}
}

// surveyNode returns an error for a node that runs, but whose replicas stay unknown.
func (s *Service) surveyNode(node *clustermap.Node, request surveyRequest) (nodeSurvey, error) {
	probe, err := control.ProbeNode(s.Transport, node.Address)
	switch {
	case errors.Is(err, rpc.ErrUnsupportedRelease):
		return nodeSurvey{}, fmt.Errorf("node %d (%s): %w; restart it with this release", node.ID, node.Address, err)
	case err != nil:
		return nodeSurvey{}, nil //nolint:nilerr // A node that does not answer is a result of the survey.
	case probe.NodeID == 0:
		return nodeSurvey{Incarnation: probe.Incarnation, isEmpty: true, maxLevel: probe.MaxLevel}, nil
	case probe.ClusterID != s.Identity.ClusterID || probe.NodeID != node.ID:
		return nodeSurvey{isIDReassigned: true}, nil
	}
	timeout := surveyTimeout
	if len(request.SetAsideShards) > 0 {
		timeout = copyTimeout
	}
	answer, err := rpc.CallJSON[nodeSurvey](context.Background(), s.Transport, node.Address, rpc.MethodSurveyReplicas, timeout, request)
	if _, isAnswer := errors.AsType[rpc.RemoteError](err); isAnswer {
		return nodeSurvey{}, fmt.Errorf("survey node %d (%s): %w", node.ID, node.Address, err)
	}
	answer.maxLevel, answer.pinnedLevel = probe.MaxLevel, probe.Format
	return answer, nil
}

// planRecovery plans the selected groups that lack a quorum for settleTime, and still lack it after the search for
// their checkpoints, which may take long.
func (s *Service) planRecovery(options planRequest, isSelected func(clustermap.ShardID) bool) (*survey, *Plan, error) {
	var request surveyRequest
	searched := &survey{}
	for deadline := s.Scheduler.Now() + settleTime; ; sched.Sleep(s.Scheduler, pollInterval) {
		answers, err := s.surveyNodes(request)
		if err != nil {
			return nil, nil, err
		}
		answers.options = options
		answers.searches, answers.searchedAddresses, answers.mapUnlisted = searched.searches, searched.searchedAddresses, searched.mapUnlisted
		plan := answers.buildPlan(isSelected)
		needed := surveyRequest{SetAsideShards: answers.listSearchedShards(plan, request.SetAsideShards), ProbedAddresses: answers.listUnresponsive()}
		switch silenceErr := answers.checkUnresponsiveNodes(s.Identity.NodeID); {
		case len(plan.Groups) == 0:
			return answers, plan, nil
		case s.Scheduler.Now() < deadline:
		case silenceErr != nil || !slices.Equal(request.SetAsideShards, needed.SetAsideShards) || !slices.Equal(request.ProbedAddresses, needed.ProbedAddresses):
			if request, searched = needed, (&survey{}); s.Scheduler.Now() > deadline+stabilityTimeout {
				return nil, nil, cmp.Or(silenceErr, errors.New("nodes are starting or stopping; run the command again"))
			}
		case searched.searches != nil:
			return answers, plan, nil
		default:
			if isMapReplaced, err := s.searchDisks(answers, plan, request.SetAsideShards, options.Addresses); err != nil {
				return nil, nil, err
			} else if isMapReplaced {
				return s.planRecovery(options, isSelected)
			}
			searched, deadline = answers, s.Scheduler.Now()
		}
	}
}

// searchDisks searches every node that it can discover for the checkpoints of shards. It stops if it installs a newer map.
func (s *Service) searchDisks(answers *survey, plan *Plan, shards []clustermap.ShardID, addresses []string) (isMapReplaced bool, err error) {
	finder := checkpoint.Finder{Scheduler: s.Scheduler, Transport: s.Transport, ClusterID: s.Identity.ClusterID}
	for index, node := range answers.clusterMap.Nodes {
		if answers.nodes[index].Incarnation != 0 || answers.nodes[index].isIDReassigned {
			finder.Addresses = append(finder.Addresses, node.Address)
		}
	}
	probes, _ := discoverNodes(s.Scheduler, s.Transport, slices.Concat(finder.Addresses, addresses))
	for _, probe := range probes {
		if !slices.Contains(finder.Addresses, probe.Address) {
			finder.Addresses = append(finder.Addresses, probe.Address)
		}
	}
	if isControl(plan.Groups[0].Shard) {
		if isMapReplaced, err = s.fetchStoredMap(answers, finder); err != nil {
			return false, fmt.Errorf("read the checkpoint of the cluster map: %w", err)
		} else if isMapReplaced {
			return true, nil
		}
	}
	return false, answers.searchCheckpoints(finder, shards)
}

func isControl(id clustermap.ShardID) bool { return id == clustermap.ControlShard }

func (p *Plan) listShards() (ids []clustermap.ShardID) {
	for _, group := range p.Groups {
		ids = append(ids, group.Shard)
	}
	return ids
}
