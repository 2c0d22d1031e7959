package heap

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestHeapGoalFollowsTheLiveHeap(t *testing.T) {
	const childVariable, headroom = "STRIPESEAL_TEST_HEAP_CHILD", 64 << 20
	// The setting cannot be undone, so it gets a process of its own.
	if os.Getenv(childVariable) == "" {
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	KeepHeadroom(headroom)
	for _, liveSize := range []int64{256 << 20, 32 << 20} {
		live := make([]byte, liveSize)
		expected, goal := liveSize*(100+baseGCPercent)/100+headroom, []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			runtime.GC()
			metrics.Read(goal)
			if excess := int64(goal[0].Value.Uint64()) - expected; excess > -headroom/8 && excess < headroom/4 {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("with %d live bytes the heap goal is %d, expected about %d", liveSize, goal[0].Value.Uint64(), expected)
			}
		}
		runtime.KeepAlive(live)
	}
}
