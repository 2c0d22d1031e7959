package s3

import (
	"testing"
	"time"
)

func TestQueriedResponseStaysInDoubtForTheNextLeader(t *testing.T) {
	for _, isQueried := range []bool{false, true} {
		var log responseLog
		response := log.add(&loggedResponse{})
		log.endResponse(response, time.Minute)
		if isQueried {
			log.getSettledAge(response.number)
		}
		response.settledAt, response.expiresAt = response.settledAt-2*time.Minute, response.expiresAt-2*time.Minute
		age, _ := log.getSettledAge(response.number)
		checkEqual(t, "the response counts as delivered", age == deliveredAge, !isQueried)
		age, _ = log.getSettledAge(response.number - 1)
		checkEqual(t, "the age of a response of an earlier process", age, unknownAge)
	}
}

func TestDeliveredResponsesAreKnownAfterAnOrderlyRestart(t *testing.T) {
	var stopped, restarted responseLog
	delivered, doubted := stopped.add(&loggedResponse{}), stopped.add(&loggedResponse{})
	stopped.removeResponse(delivered)
	stopped.endResponse(doubted, time.Hour)
	restarted.decode(stopped.encode())
	for number, expected := range map[uint32]time.Duration{delivered.number: deliveredAge, doubted.number: 0, doubted.number + 1: unknownAge} {
		age, _ := restarted.getSettledAge(number)
		checkEqual(t, "settled age", age, expected)
	}
}
