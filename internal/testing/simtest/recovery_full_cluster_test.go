package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// No segment that tiles have left is freed before the first checkpoint of the new generation, and that does not fit.
func TestKnownBugFullClusterStaysDegradedAfterARecoveryFromAStaleSurvivor(t *testing.T) {
	t.Parallel()
	checkRecovery := func(t *testing.T) {
		runWithStaleSurvivor(t, simcluster.Options{Seed: 1}, false, func(s *recoveryScenario, _ []*simcluster.Machine) {
			s.requireRecovery(true, "it continues from node")
			var keys []string
			s.Require(s.newCommand(nil).VisitUnreadable(background, func(_, key string) { keys = append(keys, key) }))
			for _, result := range s.client.DeleteBatch(background, simcluster.Bucket, keys) {
				s.Require(result.Err)
			}
			s.Sleep(time.Minute)
			if health := s.GetStatus().Health; health != status.HealthOK {
				s.Fatalf("the health is %s, expected ok", health)
			}
		})
	}
	knownbug.ExpectFailure(t, "the health is degraded", func(t *testing.T) { t.Run("recovery", checkRecovery) })
}
