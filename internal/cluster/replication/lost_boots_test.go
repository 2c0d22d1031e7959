package replication

import (
	"testing"

	"stripeseal/internal/testing/knownbug"
)

// An earlier release does not add its boot to the journal; see journal/bugs/devices/old-ssd-undetected.md.
func TestKnownBugBootOfAnEarlierReleaseIsRejectedAfterTheLossOfTheHistory(t *testing.T) {
	knownbug.ExpectFailure(t, "an intact SSD is taken for an old copy", func(t *testing.T) {
		beforeRollback := journalPosition{epoch: 1, bootID: 11}
		duringRollback := journalPosition{epoch: 2, bootID: 22, sequence: 150}
		afterUpgrade := journalPosition{epoch: lostBootsEpoch + 1, bootID: 33, sequence: 200}
		host := &Host{
			boots: bootHistory{{epoch: lostBootsEpoch, sequence: afterUpgrade.sequence}, afterUpgrade},
			self:  &peer{positions: []journalPosition{beforeRollback, afterUpgrade}},
		}
		if !host.hasPosition(duringRollback) {
			t.Fatal("an intact SSD is taken for an old copy")
		}
	})
}
