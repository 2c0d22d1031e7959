package operations

import (
	"sync/atomic"

	"stripeseal/internal/protocol"
	"stripeseal/internal/rpc"
)

var (
	shardMethods = [...]struct {
		method rpc.Method
		name   string
	}{
		{protocol.MethodWrite, "write"}, {protocol.MethodWriteDirect, "write_direct"}, {protocol.MethodRead, "read"},
		{protocol.MethodScan, "scan"}, {protocol.MethodScanCatalog, "scan_catalog"},
		{protocol.MethodDeletePrefix, "delete_prefix"}, {protocol.MethodPurge, "purge"},
	}
	outcomeNames = [...]string{
		protocol.StatusOK: "ok", protocol.StatusNotLeader: "not_leader", protocol.StatusWrongShard: "wrong_shard",
		protocol.StatusStaleFence: "stale_fence", protocol.StatusFenceExpired: "fence_expired", protocol.StatusInterrupted: "interrupted",
		protocol.StatusOverloaded: "overloaded", protocol.StatusFull: "full", protocol.StatusUnavailable: "unavailable",
		protocol.StatusInvalid: "invalid", protocol.StatusDenied: "denied",
	}
)

type requestCounts [len(shardMethods)][len(outcomeNames)]atomic.Int64

// countingServer counts the responses of the shard methods by their first byte, the status.
type countingServer struct {
	rpc.Server
	counts *requestCounts
}

// GetCountingServer returns Config.Server with counters on the shard methods that it is given.
func (s *Service) GetCountingServer() rpc.Server {
	return countingServer{s.config.Server, &s.requestCounts}
}

// Handle implements rpc.Server.
func (s countingServer) Handle(method rpc.Method, handler rpc.Handler) {
	for index := range shardMethods {
		if shardMethods[index].method != method {
			continue
		}
		counts := &s.counts[index]
		s.Server.Handle(method, func(request rpc.Request) ([][]byte, error) {
			response, err := handler(request)
			if err == nil && int(response[0][0]) < len(counts) {
				counts[response[0][0]].Add(1)
			}
			return response, err
		})
		return
	}
	s.Server.Handle(method, handler)
}
