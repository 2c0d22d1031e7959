package simtest

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/testing/simcluster"
)

// punchJournalEnd makes a hole of the journal from the first block that has key, and reports whether one has it.
// In a new extent, that restores the state before the write.
func (s *damageScenario) punchJournalEnd(machine *simcluster.Machine, key string) (hasKey bool) {
	for _, found := range machine.SSD.FindBytes([]byte(key)) {
		if strings.HasPrefix(found.Name, "journal-") {
			file, err := machine.SSD.Attach(s.Main).Open(found.Name)
			s.Require(err)
			offset := found.Offset / device.BlockSize * device.BlockSize
			s.Require(errors.Join(file.Discard(offset, file.Size()-offset), file.Sync(), file.Close()))
			hasKey = true
		}
	}
	return hasKey
}

// The power fails everywhere, so no peer remembers the journal positions of the damaged machines.
func TestHoleForTheLastFrameCountsAsOneOfTwoFailures(t *testing.T) {
	t.Parallel()
	for _, stoppedCount := range []int{0, 1} {
		for _, size := range []int{600, 60000} { // Three copies, and five fragments.
			t.Run(fmt.Sprintf("%d stopped, %d bytes", stoppedCount, size), func(t *testing.T) {
				runDamageScenario(t, 5, func(s *damageScenario) {
					last := client.Tile{Key: "slide/last", Data: bytes.Repeat([]byte("<last>"), size/6)}
					s.Require(getError(s.client.Put(background, simcluster.Bucket, last)))
					for _, machine := range s.Machines {
						machine.Kill()
					}
					var damaged, intact []*simcluster.Machine
					for _, machine := range s.Machines {
						if len(damaged) < 2 && s.punchJournalEnd(machine, last.Key) {
							damaged = append(damaged, machine)
						} else {
							intact = append(intact, machine)
						}
					}
					if len(damaged) != 2 {
						s.Fatalf("%d journals have the key, expected at least 2", len(damaged))
					}
					startIfStopped(append(intact, damaged[stoppedCount:]...)...)
					s.Sleep(10 * time.Second)
					content, _, err := s.client.Get(background, simcluster.Bucket, last.Key)
					if err != nil || !bytes.Equal(content, last.Data) {
						s.Fatalf("Get returned %d bytes and error %v, expected the acknowledged tile", len(content), err)
					}
				})
			})
		}
	}
}
