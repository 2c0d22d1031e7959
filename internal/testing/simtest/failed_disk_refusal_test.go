package simtest

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

func TestFailedDiskOfFiveNodesIsNamedAndNotReportedAsFull(t *testing.T) {
	t.Parallel()
	configure := func(config *node.Config) { config.JournalCapacity, config.JournalExtentSize = 8<<20, 32<<10 }
	runTrial(t, simcluster.Options{NodeCount: 5, Configure: configure}, func(r *trial) {
		r.putMixSlide(steadyMix{tileCount: 200, tileSize: 6000}, 0)
		r.Sleep(5 * time.Second)
		r.Machines[1].CapacityDisks[0].InjectError(device.OperationWrite, syscall.EIO)
		var err error
		for index := 0; err == nil; index++ {
			_, err = r.observer.client.Put(background, simcluster.Bucket, client.Tile{Key: fmt.Sprint("tiles/", index), Data: make([]byte, 100_000)})
			r.Sleep(100 * time.Millisecond)
		}
		if errors.Is(err, client.ErrFull) || !strings.Contains(err.Error(), "no capacity disk in service") {
			r.Fatalf("the first refusal is %q, expected it to name the failed disk", err)
		}
	})
}
