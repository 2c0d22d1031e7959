package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"stripeseal/internal/storage/device"
)

// runOnOneCPU runs the test in a child process with many threads on one CPU, and its files in RAM.
// A whole flush then often fits into the time for which a commit is preempted.
func runOnOneCPU(t *testing.T) {
	runtime.LockOSThread() // The child inherits this thread's affinity, and the thread ends with the test.
	var allowed, chosen unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(0, &allowed))
	for index := 0; chosen.Count() == 0; index++ {
		if allowed.IsSet(index) {
			chosen.Set(index)
		}
	}
	requireNoError(t, unix.SchedSetaffinity(0, &chosen))
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "GOMAXPROCS=16", "TMPDIR=/dev/shm")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestFlushHidesNoCommittedValue(t *testing.T) {
	if runtime.NumCPU() > 1 {
		runOnOneCPU(t)
		return
	}
	store := openTestPebble(t, openTestDirectory(t, device.Options{}), PebbleOptions{})
	deadline := time.Now().Add(3 * time.Second)
	var tasks sync.WaitGroup
	repeatStep := func(step func() error) {
		tasks.Go(func() {
			for time.Now().Before(deadline) && !t.Failed() {
				if err := step(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	var committed [4]atomic.Uint64
	for key := range committed {
		repeatStep(func() error {
			defer committed[key].Add(1)
			batch := store.NewBatch()
			batch.Set([]byte{'t', byte(key)}, binary.AppendUvarint(nil, committed[key].Load()+1))
			return batch.Commit()
		})
	}
	repeatStep(func() error {
		err := store.database.Flush()
		for key := range committed {
			minimum := committed[key].Load()
			iterator, openError := store.NewIterator(Span{})
			if openError != nil {
				return openError
			}
			encoded, _ := iterator.Find([]byte{'t', byte(key)})
			if value, _ := binary.Uvarint(encoded); value < minimum {
				err = fmt.Errorf("key %d has value %d after the commit of %d", key, value, minimum)
			}
			err = errors.Join(err, iterator.Close())
		}
		return err
	})
	tasks.Wait()
	requireNoError(t, store.Close())
}
