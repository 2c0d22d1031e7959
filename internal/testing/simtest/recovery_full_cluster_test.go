package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/testing/simcluster"
)

// No segment that tiles have left is freed before the first checkpoint of the new generation, so that must fit.
func TestFullClusterIsHealthyAfterARecoveryBesideAStaleSurvivor(t *testing.T) {
	options := simcluster.Options{Seed: 1}
	runStaleSurvivorCase(t, options, staleSurvivorCase{}, func(s *recoveryScenario, _ []*simcluster.Machine) {
		s.requireRecovery(true)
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
