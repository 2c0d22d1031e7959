package faulttest

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/faulttest/history"
)

func TestWriteBehindProxyDoesNotUndoLaterWrite(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		keys := listSpreadKeys("key", 48)
		s.putKeys(keys)
		writers := make([]*caller, len(keys))
		for position, key := range keys {
			writers[position] = s.newCaller(position)
			writers[position].isBehindProxy = true
			writers[position].selectGateway(1)
			// The other half connects during the pause.
			if position < len(keys)/2 {
				s.expectOutcome("a read", writers[position].getTile(key), history.OK)
			}
		}
		s.beginFault([]int{0})
		s.signalNodes([]int{0}, syscall.SIGSTOP)
		var group sync.WaitGroup
		for position, key := range keys {
			group.Go(func() {
				writer := writers[position]
				defer writer.selectGateway(0)
				writer.timeout = minProxiedTimeout << (position % 4)
				if position%3 == 0 {
					writer.deleteTile(key, client.Condition{})
				} else {
					writer.putTile(writer.generateTile(key))
				}
				writer.timeout = requestTimeout
				writer.selectGateway(0)
				outcome := writer.putTile(writer.generateTile(key))
				if position%3 == 1 {
					outcome = writer.deleteTile(key, client.Condition{})
				}
				if outcome != history.OK {
					t.Errorf("the later write of %q has outcome %s, expected ok", key, outcome)
				}
			})
		}
		group.Wait()
		s.signalNodes([]int{0}, syscall.SIGCONT)
		s.endFault()
		s.wait(time.Second, time.Second)
	})
}
