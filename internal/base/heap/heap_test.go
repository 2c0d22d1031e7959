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

// A node lowers GOMAXPROCS under a light load, at any point of a collection.
func TestPercentIsUpdatedAfterAReductionOfGOMAXPROCS(t *testing.T) {
	if runInChild(t) {
		return
	}
	const trialCount, stalePercent = 40, 12345
	KeepHeadroom(headroom)
	percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	garbage := make([][]byte, 50_000)
	for trial := range trialCount {
		runtime.GOMAXPROCS(8)
		for index := range garbage {
			garbage[index] = make([]byte, 1+index%1024)
		}
		metrics.Read(cycles)
		cycleCount := cycles[0].Value.Uint64()
		var collection sync.WaitGroup
		collection.Go(runtime.GC)
		// The count rises when the sweep starts.
		for cycles[0].Value.Uint64() == cycleCount {
			metrics.Read(cycles)
		}
		for start := time.Now(); time.Since(start) < time.Duration(trial)*10*time.Microsecond; {
			runtime.Gosched()
		}
		runtime.GOMAXPROCS(1)
		collection.Wait()
		debug.SetGCPercent(stalePercent)
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			if metrics.Read(percent); percent[0].Value.Uint64() != stalePercent {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("trial %d: collections no longer update the percentage", trial)
			}
		}
	}
}
