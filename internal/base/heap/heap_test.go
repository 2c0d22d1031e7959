package heap

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"
	"time"
)

const headroom = 64 << 20

// runInChild runs the test in a process of its own, since the setting cannot be undone. It returns false in that process.
func runInChild(t *testing.T) bool {
	const childVariable = "STRIPESEAL_TEST_HEAP_CHILD"
	if os.Getenv(childVariable) != "" {
		return false
	}
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return true
}

func TestHeapGoalIsRightAfterAStartDuringACollection(t *testing.T) {
	if runInChild(t) {
		return
	}
	type element struct{ next *element }
	const elementCount, liveSize = 4 << 20, 32 << 20
	debug.SetGCPercent(-1)
	var list *element
	for range elementCount {
		list = &element{next: list}
	}
	var collection sync.WaitGroup
	collection.Go(runtime.GC)
	// Marking a list takes one thread tens of milliseconds. Any other order of the two must pass too.
	time.Sleep(3 * time.Millisecond)
	KeepHeadroom(headroom)
	collection.Wait()
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		if metrics.Read(goal); goal[0].Value.Uint64() < 2*liveSize+headroom {
			break
		}
		if time.Now().After(deadline) {
			t.Fatalf("with %d live bytes the heap goal is %d, expected under %d", liveSize, goal[0].Value.Uint64(), 2*liveSize+headroom)
		}
	}
	runtime.KeepAlive(list)
}

func TestHeapGoalFollowsTheLiveHeap(t *testing.T) {
	if runInChild(t) {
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
