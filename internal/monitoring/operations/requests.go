package operations

import (
	"sync/atomic"
	"time"

	"stripeseal/internal/base/latency"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

var (
	shardMethods = [...]struct {
		method rpc.Method
		name   string
	}{
		{rpc.MethodWrite, "write"}, {rpc.MethodWriteDirect, "write_direct"}, {rpc.MethodRead, "read"},
		{rpc.MethodScan, "scan"}, {rpc.MethodScanCatalog, "scan_catalog"},
		{rpc.MethodRestore, "restore"}, {rpc.MethodDeletePrefix, "delete_prefix"}, {rpc.MethodDeleteLocalities, "delete_localities"},
		{rpc.MethodPurge, "purge"}, {rpc.MethodFenceBucket, "fence_bucket"},
	}
	// timedMethods leaves out reads, which the gateway times.
	timedMethods = map[rpc.Method]string{rpc.MethodWrite: "write", rpc.MethodWriteDirect: "write_direct", rpc.MethodDeletePrefix: "delete_prefix"}
	outcomeNames = [...]string{
		protocol.StatusOK: "ok", protocol.StatusNotLeader: "not_leader", protocol.StatusWrongShard: "wrong_shard",
		protocol.StatusStaleFence: "stale_fence", protocol.StatusFenceExpired: "fence_expired", protocol.StatusInterrupted: "interrupted",
		protocol.StatusOverloaded: "overloaded", protocol.StatusFull: "full", protocol.StatusUnavailable: "unavailable",
		protocol.StatusInvalid: "invalid", protocol.StatusDenied: "denied", protocol.StatusCannotSeal: "cannot_seal",
		protocol.StatusDelayed: "delayed", protocol.StatusRateLimited: "rate_limited", protocol.StatusPossibleCopy: "possible_copy",
	}
)

type (
	outcomeCounts [len(outcomeNames)]atomic.Int64
	requestCounts [len(shardMethods)]outcomeCounts
)

// countingServer counts the responses of the shard methods by their first byte, the status.
type countingServer struct {
	rpc.Server
	counts *requestCounts
}

// GetCountingServer returns Config.Server with counters on the shard methods that it is given.
func (s *Service) GetCountingServer() rpc.Server {
	return countingServer{s.config.Server, &s.requestCounts}
}

// findCounts returns nil for a method that is not counted.
func (s countingServer) findCounts(method rpc.Method) *outcomeCounts {
	for index := range shardMethods {
		if shardMethods[index].method == method {
			return &s.counts[index]
		}
	}
	return nil
}

func (c *outcomeCounts) countResponse(response [][]byte) {
	if c != nil && int(response[0][0]) < len(c) {
		c[response[0][0]].Add(1)
	}
}

// Handle implements rpc.Server.
func (s countingServer) Handle(method rpc.Method, handler rpc.Handler) {
	counts := s.findCounts(method)
	if name, isTimed := timedMethods[method]; isTimed {
		handler = newTimedHandler(handler, latency.GetShardHistogram(name))
	}
	s.Server.Handle(method, func(request rpc.Request) ([][]byte, error) {
		response, err := handler(request)
		if err == nil {
			counts.countResponse(response)
		}
		return response, err
	})
}

func newTimedHandler(handler rpc.Handler, histogram latency.Histogram) rpc.Handler {
	return func(request rpc.Request) ([][]byte, error) {
		startTime := time.Now()
		defer func() { histogram.Record(time.Since(startTime)) }()
		return handler(request)
	}
}

// HandleInline implements rpc.Server.
func (s countingServer) HandleInline(method rpc.Method, handler rpc.InlineHandler) {
	counts := s.findCounts(method)
	s.Server.HandleInline(method, func(request rpc.Request, responder rpc.Responder) rpc.Starter {
		return handler(request, &countingResponder{responder, counts})
	})
}

type countingResponder struct {
	rpc.Responder
	counts *outcomeCounts
}

func (r *countingResponder) QueueResponse(body [][]byte) {
	r.counts.countResponse(body)
	r.Responder.QueueResponse(body)
}
