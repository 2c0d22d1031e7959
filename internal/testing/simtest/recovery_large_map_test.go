package simtest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/replication"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
)

const largeMapHoldCount = 1800

// enlargeMap makes the map exceed one log entry.
func (s *recoveryScenario) enlargeMap() {
	var holds []client.LegalHold
	for index := range largeMapHoldCount {
		holds = append(holds, client.LegalHold{Prefix: fmt.Sprintf("held/%0900d/", index), Name: "case", Reason: strings.Repeat("r", 1000)})
	}
	s.Require(s.client.SetLegalHolds(background, simcluster.Bucket, holds...))
	if _, content, _ := s.Machines[0].Node.Agent.ExportMap(); len(content) <= replication.MaxCommandSize {
		s.Fatalf("the map has %d bytes, expected over %d", len(content), replication.MaxCommandSize)
	}
}

func TestRecoveryCommitsAMapThatExceedsOneLogEntry(t *testing.T) {
	t.Parallel()
	for _, level := range []clustermap.Level{clustermap.Level2, clustermap.Level3} {
		t.Run(fmt.Sprint("level-", level), func(t *testing.T) {
			options := singleShardOptions
			options.Settings.Level, options.IsThrottled = level, true
			runRecoveryScenario(t, options, func(s *recoveryScenario) {
				s.enlargeMap()
				loseSSDs(s.Machines[:3])
				isInterrupted := false
				s.Main.Go(func() {
					for !s.hasCommandPart(s.Machines[4]) {
						s.Sleep(500 * time.Microsecond)
					}
					isInterrupted = true
					for _, machine := range s.Machines {
						machine.Kill()
						machine.Start()
					}
				})
				_ = s.newCommand(&strings.Builder{}).Recover(background, true) // The power failure interrupts it.
				s.Sleep(failoverTime)
				s.runRecovery(true)
				if current := s.WaitUntilHealthy(); current.LegalHoldCount != largeMapHoldCount || !isInterrupted || s.hasCommandPart(s.Machines[4]) {
					s.Fatalf("%d holds exist, expected %d and no stored part; the commit was interrupted: %v", current.LegalHoldCount, largeMapHoldCount, isInterrupted)
				}
				s.requireListed()
			})
		})
	}
}

// hasCommandPart reports whether the machine's replica of the control group has applied the beginning of a command.
func (s *recoveryScenario) hasCommandPart(machine *simcluster.Machine) bool {
	span := kv.Span{Start: []byte("cp"), End: []byte("cq")}
	iterator, err := machine.Store.Attach(s.Main).NewIterator(span)
	s.Require(err)
	defer iterator.Close()
	return iterator.SeekGE(span.Start)
}
