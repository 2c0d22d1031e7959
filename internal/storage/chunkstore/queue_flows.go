package chunkstore

import (
	"slices"
	"time"
)

// maxIdleFlowCount bounds a flowSet whose virtual time stands still, because each flow reads only once.
const maxIdleFlowCount = 64

// flowState is the account of one Flow in a class of one disk.
type flowState struct {
	id Flow
	// sliceCount is of the waiting transfers, and activeCount is the number of I/Os in progress.
	sliceCount, activeCount int
	// usedTime is on the scale of flowSet.virtualTime.
	usedTime time.Duration
	// nextOffset is the position of the flow's elevator.
	nextOffset int64
}

// flowSet divides the disk time of a class equally among its flows, by start-time fair queuing.
type flowSet struct {
	flows []*flowState
	// virtualTime is the usedTime of the last chosen flow. A new flow starts there, so it is served next.
	virtualTime time.Duration
}

func (s *flowSet) findFlow(id Flow) *flowState {
	for _, flow := range s.flows {
		if flow.id == id {
			return flow
		}
	}
	return nil
}

// openFlow returns the state of id. A new flow's elevator starts at headOffset.
func (s *flowSet) openFlow(id Flow, headOffset int64) *flowState {
	flow := s.findFlow(id)
	if flow == nil {
		flow = &flowState{id: id, nextOffset: headOffset}
		s.flows = append(s.flows, flow)
	}
	flow.usedTime = max(flow.usedTime, s.virtualTime)
	return flow
}

// countSlicesAhead returns the slices that the class serves before a new transfer of id.
func (s *flowSet) countSlicesAhead(id Flow) (count int) {
	own := s.findFlow(id)
	if own == nil {
		return 0
	}
	for _, flow := range s.flows {
		count += min(flow.sliceCount, own.sliceCount)
	}
	return count
}

// chooseFlow returns the waiting flow that has used the least time, and forgets the idle flows that
// are not ahead of it. At least one flow must be waiting.
func (s *flowSet) chooseFlow() (chosen *flowState) {
	for _, flow := range s.flows {
		if flow.sliceCount > 0 && (chosen == nil || flow.usedTime < chosen.usedTime) {
			chosen = flow
		}
	}
	s.virtualTime = max(s.virtualTime, chosen.usedTime)
	s.flows = slices.DeleteFunc(s.flows, func(flow *flowState) bool {
		return flow.sliceCount == 0 && flow.activeCount == 0 && (flow.usedTime <= s.virtualTime || len(s.flows) > maxIdleFlowCount)
	})
	return chosen
}
