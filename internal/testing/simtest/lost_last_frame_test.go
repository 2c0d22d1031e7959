package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// punchJournalEnd makes a hole of the journal from the first block that has key, and reports whether one has it.
// In a new extent, that restores the state before the write.
func punchJournalEnd(c *simcluster.Cluster, machine *simcluster.Machine, key string) (hasKey bool) {
	for _, found := range machine.SSD.FindBytes([]byte(key)) {
		if strings.HasPrefix(found.Name, "journal-") {
			file, err := machine.SSD.Attach(c.Main).Open(found.Name)
			c.Require(err)
			offset := found.Offset / device.BlockSize * device.BlockSize
			c.Require(errors.Join(file.Discard(offset, file.Size()-offset), file.Sync(), file.Close()))
			hasKey = true
		}
	}
	return hasKey
}

// The power fails everywhere, so no peer remembers the journal positions of the damaged machines.
func TestHoleForTheLastFrameCountsAsOneOfTwoFailures(t *testing.T) {
	t.Parallel()
	for _, code := range []replication.StagingCode{1, 2, 3} {
		for _, stoppedCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("%v with %d stopped", code, stoppedCount), func(t *testing.T) {
				options := simcluster.Options{NodeCount: 5, Configure: func(config *node.Config) { config.StagingCode = code }}
				simcluster.Run(t, options, func(c *simcluster.Cluster) { checkHolesAfterPowerFailure(c, stoppedCount) })
			})
		}
	}
}

// checkHolesAfterPowerFailure damages two holders of the last put, of which stoppedCount do not start again.
func checkHolesAfterPowerFailure(c *simcluster.Cluster, stoppedCount int) {
	tileClient := c.Initialize()
	c.Sleep(5 * time.Second)
	last := client.Tile{Key: "slide/last", Data: bytes.Repeat([]byte("<last>"), 600)}
	c.Require(getError(tileClient.Put(background, simcluster.Bucket, last)))
	for _, machine := range c.Machines {
		machine.Kill()
	}
	var damaged, intact []*simcluster.Machine
	for _, machine := range c.Machines {
		if len(damaged) < 2 && punchJournalEnd(c, machine, last.Key) {
			damaged = append(damaged, machine)
		} else {
			intact = append(intact, machine)
		}
	}
	if len(damaged) != 2 {
		c.Fatalf("%d journals have the key, expected at least 2", len(damaged))
	}
	startIfStopped(append(intact, damaged[stoppedCount:]...)...)
	c.Sleep(10 * time.Second)
	if content, _, err := tileClient.Get(background, simcluster.Bucket, last.Key); err != nil || !bytes.Equal(content, last.Data) {
		c.Fatalf("Get returned %d bytes and error %v, expected the acknowledged tile", len(content), err)
	}
}

// Three silent holes would leave no holder of the put. Each node must notice its own.
func TestHolesInAllNewJournalFilesNeverGiveNotFound(t *testing.T) {
	t.Parallel()
	simcluster.Run(t, simcluster.Options{NodeCount: 5}, func(c *simcluster.Cluster) {
		tileClient := c.Initialize()
		c.Sleep(5 * time.Second)
		last := client.Tile{Key: "slide/last", Data: bytes.Repeat([]byte("<last>"), 600)}
		c.Require(getError(tileClient.Put(background, simcluster.Bucket, last)))
		for _, machine := range c.Machines {
			machine.Kill()
		}
		for _, machine := range c.Machines {
			punchJournalEnd(c, machine, last.Key)
		}
		startIfStopped(c.Machines...)
		c.Sleep(10 * time.Second)
		if _, _, err := tileClient.Get(background, simcluster.Bucket, last.Key); !errors.Is(err, client.ErrUnavailable) {
			c.Fatalf("Get returned error %v, expected ErrUnavailable", err)
		}
	})
}
