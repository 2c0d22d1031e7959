package writehistory

import (
	"fmt"
	"testing"
	"time"

	"stripeseal/internal/testing/knownbug"
	"stripeseal/internal/transport/protocol"
)

// checkLateRetry requires that a call is suspected after laterCallCount others and six hours.
func checkLateRetry(t *testing.T, laterCallCount int) {
	shard := newTestShard(t)
	shard.hasLevel4 = true
	first, results := protocol.NewInvocationID([]byte("first")), []KeyResult{NewKeyResult(newKey("slide/1"), protocol.OutcomeOK, false)}
	shard.addWrite(PutLog, Origin{InvocationID: first}, newKey("slide/0"))
	for number := range laterCallCount {
		shard.index++
		write := &Write{Origin: Origin{InvocationID: protocol.NewInvocationID(fmt.Append(nil, number))}, Position: shard.getPosition(), ModifiedAt: shard.now}
		shard.history.Add(PutLog, write, results, true)
	}
	shard.addGenerations(PutLog, "slide", int(6*time.Hour/generationDuration))
	shard.history.ExpirePuts(shard.now+1, shard.now, true)
	shard.storeHistory(shard.history)
	if count := shard.history.CountExpiredKeys(shard.now+1, shard.now, true); count != 0 {
		t.Errorf("%d keys are still expired after ExpirePuts", count)
	}
	loaded, now := shard.loadHistory(shard.getPosition()), time.UnixMilli(shard.now)
	if loaded.MayHaveForgotten(protocol.NewInvocationID([]byte("never sent")), now) {
		t.Error("a retry whose first attempt has not arrived is suspected")
	}
	if !loaded.MayHaveForgotten(first, now) {
		t.Error("the retry counts as a new call")
	}
}

func TestRetryIsSuspectedForHoursOnAQuietShard(t *testing.T) { checkLateRetry(t, 1000) }

func TestKnownBugLateRetryOnABusyShardIsANewCall(t *testing.T) {
	knownbug.ExpectFailure(t, "the retry counts as a new call", func(t *testing.T) { checkLateRetry(t, 2*keptIDCount) })
}
