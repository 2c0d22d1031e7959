package retries

import (
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

func (s *Search) getTimes(response protocol.ResponseID) responseTimes {
	times, isQueried := s.responses[response]
	if !isQueried {
		times = s.detector.queryResponse(response)
		if known := s.detector.closed.get(response); times.settledAt == unknownTime && known.closedAt != 0 {
			times = known
		} else if times.closedAt < unknownTime {
			s.detector.closed.update(response, s.startedAt, func(responseTimes) responseTimes { return times })
		}
		s.responses[response] = times
	}
	return times
}

// responseTimes is a protocol.ResponseState in local times. An age of 0 is sched.Forever.
type responseTimes struct {
	settledAt, closedAt, peerEndedAt time.Duration
	// isQuiet means that the gateway has seen no sign of a loss: the connection is idle, or it cannot tell.
	isQuiet bool
	isReset bool
}

// unknownTime is the time of a response whose gateway does not answer, or has crashed.
const unknownTime = sched.Forever - 1

func (d *Detector) queryResponse(response protocol.ResponseID) responseTimes {
	current, gateway := d.Maps.GetMap(), clustermap.NodeID(response.Node)
	state, isKnown := d.queryNode(current.GetNode(gateway), response)
	for _, holder := range ListLogHolders(current, gateway) {
		if !isKnown {
			state, isKnown = d.queryNode(holder, response)
		}
	}
	if !isKnown {
		return responseTimes{unknownTime, unknownTime, sched.Forever, true, false}
	}
	convertAge := func(age time.Duration) time.Duration {
		if age == 0 {
			return sched.Forever
		}
		return d.Scheduler.Now() - age
	}
	return responseTimes{convertAge(state.SettledAge), convertAge(state.ClosedAge), convertAge(state.PeerEndAge), state.IsIdle, state.IsReset}
}

// queryNode takes nil for a node that does not exist.
func (d *Detector) queryNode(node *clustermap.Node, response protocol.ResponseID) (state protocol.ResponseState, isKnown bool) {
	if node == nil {
		return state, false
	}
	body, err := d.QueryGateway(node.Address, response.Encode())
	state = protocol.DecodeResponseState(body)
	return state, err == nil && state.SettledAge != protocol.UnknownResponseAge
}

// logHolderCount lets a response log outlast the failure of any two machines.
const logHolderCount = 2

// ListLogHolders returns the nodes that keep a copy of the response log of gateway. They are the members with the next IDs.
func ListLogHolders(current *clustermap.Map, gateway clustermap.NodeID) (holders []*clustermap.Node) {
	for offset := 0; offset < len(current.Nodes) && len(holders) < logHolderCount; offset++ {
		if node := &current.Nodes[(int(gateway)+offset)%len(current.Nodes)]; node.ID != gateway && node.IsMember() {
			holders = append(holders, node)
		}
	}
	return holders
}
