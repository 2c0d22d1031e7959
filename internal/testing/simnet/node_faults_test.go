package simnet

import (
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/rpc"
)

// methodDouble responds with two copies of its request.
const methodDouble = rpc.Method(42)

func (f *fixture) serveDouble() {
	for _, address := range []string{"server", "caller"} {
		f.network.endpoints[address].Handle(methodDouble, func(request rpc.Request) ([][]byte, error) {
			return [][]byte{request.Body, request.Body}, nil
		})
	}
}

func TestNodeFaults(t *testing.T) {
	for name, test := range map[string]struct {
		faults                      NodeFaults
		inboundError, outboundError error
		callDuration                time.Duration
		isMessageDelivered          bool
	}{
		"small body":      {NodeFaults{MaxBodySize: 2000}, nil, nil, 0, true},
		"large response":  {NodeFaults{MaxBodySize: 1400}, rpc.ErrConnectionLost, rpc.ErrConnectionLost, rpc.SilenceTimeout, true},
		"large request":   {NodeFaults{MaxBodySize: 999}, rpc.ErrConnectionLost, rpc.ErrConnectionLost, rpc.SilenceTimeout, false},
		"refuses inbound": {NodeFaults{RefusesInbound: true}, rpc.ErrNotSent, nil, 0, false},
		"lossy":           {NodeFaults{LossProbability: 1}, rpc.ErrConnectionLost, rpc.ErrConnectionLost, 0, false},
		"slow":            {NodeFaults{BytesPerSecond: 2000}, nil, nil, 1500 * time.Millisecond, true},
	} {
		runFixture(t, func(f *fixture) {
			f.serveDouble()
			f.network.SetNodeFaults("server", test.faults)
			body := make([]byte, 1000)
			checkCall := func(from, to string, expected error) {
				startedAt := f.world.Now()
				sender := *f.network.endpoints[from]
				sender.process = f.process
				_, err := sender.Call(t.Context(), to, methodDouble, time.Minute, body)
				if elapsed := f.world.Now() - startedAt; !errors.Is(err, expected) || (elapsed-test.callDuration).Abs() > probeInterval {
					t.Errorf("%s: call to %s returned %v after %v, expected %v after %v", name, to, err, elapsed, expected, test.callDuration)
				}
			}
			checkCall("caller", "server", test.inboundError)
			checkCall("server", "caller", test.outboundError)
			f.caller.Send("server", methodNotify, body)
			if sched.Sleep(f.process, time.Second); (len(f.messages) > 0) != test.isMessageDelivered {
				t.Errorf("%s: %d message bytes arrived, expected delivery: %t", name, len(f.messages), test.isMessageDelivered)
			}
		})
	}
}

func TestFlappingNodeAlternatesUntilItsFaultsAreRemoved(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.network.SetNodeFaults("server", NodeFaults{DownTime: 2 * time.Second, UpTime: time.Second})
		for second, expected := range []bool{false, false, true, false, false, true, false, true, true, true} {
			sched.Sleep(f.process, time.Duration(second)*time.Second+time.Millisecond-f.world.Now())
			if second == 7 {
				f.network.SetNodeFaults("server", NodeFaults{})
			}
			if _, err := f.caller.Call(t.Context(), "server", rpc.MethodPing, time.Second/2); (err == nil) != expected {
				t.Errorf("ping in second %d returned %v, expected success: %t", second, err, expected)
			}
		}
	})
}
