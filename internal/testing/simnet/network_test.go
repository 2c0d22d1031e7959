package simnet

import (
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/sim"
	"stripeseal/internal/transport/rpc"
)

const (
	methodSleep  = rpc.Method(40)
	methodNotify = rpc.Method(41)
)

type fixture struct {
	world    *sim.World
	network  *Network
	server   *sim.Process
	process  *sim.Process
	caller   *Endpoint
	runCount int
	messages []byte
}

func (f *fixture) startServer() {
	server := f.world.NewProcess()
	endpoint := f.network.Attach(server, "server", "")
	endpoint.Handle(methodSleep, func(rpc.Request) ([][]byte, error) {
		f.runCount++
		sched.Sleep(server, 2*time.Second)
		return nil, nil
	})
	endpoint.HandleMessage(methodNotify, func(request rpc.Request) { f.messages = append(f.messages, request.Body...) })
	f.server = server
}

func runFixture(t *testing.T, test func(f *fixture)) *fixture {
	f := &fixture{world: sim.NewWorld(1)}
	f.network = New(f.world)
	f.startServer()
	err := f.world.Run(time.Hour, func(process *sim.Process) {
		f.process, f.caller = process, f.network.Attach(process, "caller", "")
		test(f)
	})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestCallErrors(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(f *fixture)
		expected error
		duration time.Duration
	}{
		"slow handler":       {func(*fixture) {}, nil, 2 * time.Second},
		"slow node":          {func(f *fixture) { f.network.SetExtraLatency("server", time.Second) }, rpc.ErrTimeout, 3 * time.Second},
		"killed":             {func(f *fixture) { f.server.Kill() }, rpc.ErrNotSent, 0},
		"killed during call": {func(f *fixture) { f.world.After(time.Second, f.server.Kill) }, rpc.ErrConnectionLost, time.Second},
		"restarted":          {func(f *fixture) { f.server.Kill(); f.startServer() }, nil, 2 * time.Second},
		"paused":             {func(f *fixture) { f.server.Pause() }, rpc.ErrConnectionLost, rpc.SilenceTimeout},
		"one-way partition":  {func(f *fixture) { f.network.BlockLink("server", "caller") }, rpc.ErrConnectionLost, rpc.SilenceTimeout},
		"partition":          {func(f *fixture) { f.network.Partition([]string{"server"}, []string{"caller"}) }, rpc.ErrConnectionLost, rpc.SilenceTimeout},
		"short partition":    {func(f *fixture) { f.network.Isolate("server"); f.world.After(time.Second/2, f.network.Heal) }, nil, 5 * time.Second / 2},
		"client":             {func(f *fixture) { f.caller = f.network.Attach(f.process, "caller", "key") }, rpc.ErrDenied, 0},
	} {
		runFixture(t, func(f *fixture) {
			test.inject(f)
			_, err := f.caller.Call(t.Context(), "server", methodSleep, 3*time.Second)
			if !errors.Is(err, test.expected) || (f.world.Now()-test.duration).Abs() > probeInterval {
				t.Errorf("%s: error is %v after %v, expected %v after %v", name, err, f.world.Now(), test.expected, test.duration)
			}
		})
	}
}

func TestRequestCanArriveAfterItsCallFailed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.network.Isolate("server")
		for range 20 {
			if _, err := f.caller.Call(t.Context(), "server", methodSleep, time.Second); err == nil {
				t.Fatal("call crossed the partition")
			}
		}
		f.network.Heal()
		sched.Sleep(f.process, time.Second)
		if f.runCount == 0 || f.runCount == 20 {
			t.Errorf("%d of 20 held requests ran", f.runCount)
		}
	})
}

func TestMessagesAreOrderedWithoutFaultsAndReplayWithThem(t *testing.T) {
	sendMessages := func(faults Faults) []byte {
		return runFixture(t, func(f *fixture) {
			f.network.SetFaults(faults)
			for index := range byte(200) {
				f.caller.Send("server", methodNotify, []byte{index})
			}
			sched.Sleep(f.process, time.Minute)
		}).messages
	}
	if messages := sendMessages(Faults{}); len(messages) != 200 || !slices.IsSorted(messages) {
		t.Errorf("messages are %v", messages)
	}
	faults := Faults{LossProbability: 0.1, DuplicateProbability: 0.1, DelayProbability: 0.1, MaxDelay: time.Second}
	messages := sendMessages(faults)
	distinctCount := len(slices.Compact(slices.Sorted(slices.Values(messages))))
	if slices.IsSorted(messages) || distinctCount == 200 || distinctCount == len(messages) || !slices.Equal(messages, sendMessages(faults)) {
		t.Errorf("messages are %v", messages)
	}
}
