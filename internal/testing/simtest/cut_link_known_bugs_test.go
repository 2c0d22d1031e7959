package simtest

import (
	"testing"
	"time"

	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/testing/simcluster"
)

// checkRelayedRead cuts a caller, and cutCount of the two replicas that it still reaches, from the other three replicas.
// Two nodes without a replica reach everyone.
func checkRelayedRead(t *testing.T, cutCount int) {
	runTrial(t, simcluster.Options{NodeCount: 7, ShardCount: 1}, func(r *trial) {
		const callerAddress = "gateway:1"
		source := r.newTile("slide/0", 100)
		r.Require(r.observer.putTiles(background, source))
		caller, voters := r.Dial(r.Main, callerAddress), r.findPlacement("")
		r.Network.Partition(append(listAddresses(voters[3:3+cutCount]), callerAddress), listAddresses(voters[:3]))
		r.Sleep(15 * time.Second)
		r.Require(r.observer.headTile(background, source.Key))
		if _, _, err := caller.Get(background, simcluster.Bucket, source.Key); err != nil {
			r.Fatalf("the read has failed, although other nodes could relay it: %v", err)
		}
	})
}

func TestReplicaRelaysTheReadOfACallerThatIsCutFromThreeReplicas(t *testing.T) {
	t.Parallel()
	checkRelayedRead(t, 0)
}

func TestKnownBugOnlyReplicasRelayRequests(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "although other nodes could relay it", func(t *testing.T) { checkRelayedRead(t, 2) })
}
