// Package operations serves a node's probes, metrics and status page. It runs only in a real
// process, not in the simulation.
package operations

import (
	"context"
	"crypto/subtle"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
	"stripeseal/internal/transport/rpc"
)

const (
	// cacheLifetime bounds the rate at which HTTP requests cause calls to other nodes.
	cacheLifetime = time.Second
	peerTimeout   = time.Second
	maxPingCount  = 8
)

// Config is what a Service has before its node has started.
type Config struct {
	Server    rpc.Server
	Transport rpc.Transport
	// GetTraffic is (*rpc.Endpoint).GetTraffic.
	GetTraffic func() rpc.Traffic
	// GetTime returns the time by which credentials expire.
	GetTime func() time.Time
	// GetCertificateExpiries maps the name of each loaded certificate to the end of its validity.
	GetCertificateExpiries func() map[string]time.Time
}

// Node is what a Service reads from a started node. No function may block.
type Node struct {
	ID     clustermap.NodeID
	Maps   clustermap.Source
	Logger *slog.Logger
	// SSD keeps the samples of the charts.
	SSD device.Disk
	// GetDeviceCounters returns the SSD first, and then the capacity disks.
	GetDeviceCounters func() []device.Counters
	// GetDiskStatuses returns the capacity disks by their index in GetDeviceCounters.
	GetDiskStatuses  func() map[int]chunkstore.DiskStatus
	GetJournalUsage  func() journal.Usage
	GetStagingCounts func() replication.StagingCounts
	IsSSDHung        func() bool
	IsDemoted        func() bool
	// HasWrongClock is that of s3.Config.
	HasWrongClock func() bool
	// HasCurrentCredentials is that of control.Agent.
	HasCurrentCredentials func() bool
	// GetRefusal is (*shard.Service).GetRefusal.
	GetRefusal func() string
	// VisitS3RequestCounts is (*s3.Server).VisitRequestCounts.
	VisitS3RequestCounts func(visit func(method, outcome string, count int64))
}

// Service is the http.Handler of the paths under s3.ExtraPathPrefix.
type Service struct {
	*http.ServeMux
	config        Config
	node          atomic.Pointer[Node]
	isStopping    atomic.Bool
	requestCounts requestCounts
	history       history
	latencies     *latency.Window
	// historyChanges has an element while history has a sample to save.
	historyChanges chan struct{}
	getStatus      func() *status.Status
	reachesPeer    func() bool
}

// NewService returns a Service that is live, but not ready until Attach.
func NewService(config Config) *Service {
	s := &Service{ServeMux: http.NewServeMux(), config: config, latencies: latency.StartWindow(), historyChanges: make(chan struct{}, 1)}
	s.getStatus, s.reachesPeer = cacheResult(s.collectStatus), cacheResult(s.pingPeers)
	nodeRegistry, clusterRegistry := prometheus.NewRegistry(), prometheus.NewRegistry()
	nodeRegistry.MustRegister(collectorFunc(s.collectNodeMetrics), collectorFunc(s.collectTrafficMetrics),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	nodeRegistry.MustRegister(latency.ListCollectors()...)
	clusterRegistry.MustRegister(collectorFunc(func(output metricWriter) { collectClusterMetrics(output, s.getStatus()) }))
	s.HandleFunc(s3.ExtraPathPrefix+"live", func(writer http.ResponseWriter, _ *http.Request) { writeProbeResult(writer, true) })
	s.HandleFunc(s3.ExtraPathPrefix+"ready", func(writer http.ResponseWriter, _ *http.Request) { writeProbeResult(writer, s.isReady()) })
	s.Handle(s3.ExtraPathPrefix+"metrics", s.requireCredential(http.StatusForbidden, promhttp.HandlerFor(nodeRegistry, promhttp.HandlerOpts{})))
	s.Handle(s3.ExtraPathPrefix+"metrics/cluster", s.requireCredential(http.StatusForbidden, promhttp.HandlerFor(clusterRegistry, promhttp.HandlerOpts{})))
	// After a 403, a browser would keep sending the same credential without asking for another.
	s.Handle(s3.ExtraPathPrefix+"{$}", s.requireCredential(http.StatusUnauthorized, http.HandlerFunc(s.serveStatusPage)))
	rpc.HandleJSON(config.Server, rpc.MethodGetMetricHistory, func(string, struct{}) ([]sample, error) { return s.history.listSamples(), nil })
	return s
}

// Attach supplies the node once it serves.
func (s *Service) Attach(node Node) {
	s.node.Store(&node)
	go s.recordHistory(&node)
	go s.persistHistory(&node)
}

// SetStopping makes the node report that it is not ready, until the process ends.
func (s *Service) SetStopping() { s.isStopping.Store(true) }

// cacheResult returns a function that shares each result of compute for cacheLifetime.
func cacheResult[T any](compute func() T) func() T {
	var mutex sync.Mutex
	var result T
	var expiresAt time.Time
	return func() T {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Now().After(expiresAt) {
			result = compute()
			expiresAt = time.Now().Add(cacheLifetime)
		}
		return result
	}
}

func (s *Service) collectStatus() *status.Status {
	node := s.node.Load()
	current := status.Collect(context.Background(), sched.Real{}, s.config.Transport, []string{node.Maps.GetMap().GetNode(node.ID).Address})
	if !current.HasAmplification() {
		return current
	}
	if current.HasTileTotals {
		s.history.addUsage(current.GetUsageSample())
	}
	isAppended := s.history.addSample(newSample(current, time.Now()))
	if isAppended {
		select {
		case s.historyChanges <- struct{}{}:
		default:
		}
	}
	return current
}

func writeProbeResult(writer http.ResponseWriter, isOK bool) {
	writer.Header().Set("Cache-Control", "no-store")
	if !isOK {
		http.Error(writer, "not ready", http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(writer, "ok\n")
}

// isReady does not depend on the cluster's health, because a load balancer would then remove
// every gateway when one shard is unavailable.
func (s *Service) isReady() bool {
	node := s.node.Load()
	return node != nil && !s.isStopping.Load() && !node.IsSSDHung() && !node.IsDemoted() &&
		node.HasCurrentCredentials() && !node.Maps.GetMap().GetNode(node.ID).IsDraining &&
		!node.HasWrongClock() && s.reachesPeer()
}

// pingPeers reports whether any of a random sample of the other nodes answers.
func (s *Service) pingPeers() bool {
	node := s.node.Load()
	peers := slices.DeleteFunc(slices.Clone(node.Maps.GetMap().Nodes), func(peer clustermap.Node) bool {
		return peer.ID == node.ID || peer.State != clustermap.NodeUp
	})
	for _, index := range rand.Perm(len(peers))[:min(len(peers), maxPingCount)] {
		if _, err := s.config.Transport.Call(context.Background(), peers[index].Address, rpc.MethodPing, peerTimeout); err == nil {
			return true
		}
	}
	return false
}

// requireCredential admits a request whose basic authentication is the access key and the secret
// key of a cluster-wide credential with the verb monitor or admin. Any other known credential gets deniedStatus.
func (s *Service) requireCredential(deniedStatus int, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		node := s.node.Load()
		if node == nil {
			writeProbeResult(writer, false)
			return
		}
		accessKey, secretKey, _ := request.BasicAuth()
		credential, exists := node.Maps.GetMap().Credentials[accessKey]
		deny := func(message string, code int) {
			writer.Header().Set("WWW-Authenticate", `Basic realm="Stripeseal"`)
			http.Error(writer, message, code)
		}
		switch {
		case !exists || subtle.ConstantTimeCompare([]byte(secretKey), []byte(credential.SecretKey)) != 1:
			deny("basic authentication with an access key and its secret key is required", http.StatusUnauthorized)
		case credential.IsExpired(s.config.GetTime):
			deny("the credential has expired", deniedStatus)
		case !credential.Allows(clustermap.VerbMonitor, "", "") && !credential.Allows(clustermap.VerbAdmin, "", ""):
			deny("the credential needs the verb monitor or admin, without a bucket or prefix", deniedStatus)
		default:
			handler.ServeHTTP(writer, request)
		}
	})
}
