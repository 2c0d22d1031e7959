package s3

import (
	"testing"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/protocol"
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

func TestSettledResponseStaysSettledAfterAnOrderlyRestart(t *testing.T) {
	var stopped, restarted responseLog
	response := stopped.add(&loggedResponse{})
	stopped.endResponse(response, 0)
	stopped.getSettledAge(response.number)
	response.settledAt -= time.Minute
	restarted.decode(stopped.encode())
	age, _ := restarted.getSettledAge(response.number)
	checkEqual(t, "the settled age is over 59 s", age > 59*time.Second && age < deliveredAge, true)
}

func TestResponseFileOfVersion1IsRead(t *testing.T) {
	var log responseLog
	log.decode([]byte{1, 7, 0, 0, 0, 2, 0, 0, 0, 8, 0, 0, 0})
	for number, expected := range map[uint32]time.Duration{7: deliveredAge, 8: 0, 9: unknownAge} {
		age, _ := log.getSettledAge(number)
		checkEqual(t, "settled age", age, expected)
	}
}

func TestRcloneHasADigestUnlessItsWriteIsAStepOfAnUpload(t *testing.T) {
	checkEqual(t, "profile of a delete", findRetryProfile("rclone/v1.73.3", "a", "attempt=1; max=10", false), &rcloneCommitProfile)
	checkEqual(t, "attempts of a put", findRetryProfile("rclone/v1.73.3", "a", "attempt=1; max=1", false).maxAttemptCount, 30)
	checkEqual(t, "profile of a part", findRetryProfile("rclone/v1.73.3", "a", "attempt=1; max=10", true), nil)
}

func TestResponseFileOfVersion2IsRead(t *testing.T) {
	var log responseLog
	log.decode(append(wire.AppendUvarint([]byte{2, 7, 0, 0, 0, 2, 0, 0, 0, 8, 0, 0, 0}, uint64(time.Now().Add(time.Hour).UnixMilli())), 0))
	checkEqual(t, "settled age of a delivered response", log.stopped.getState(7).SettledAge, deliveredAge)
	checkEqual(t, "state of a lost response", log.stopped.getState(8), protocol.ResponseState{})
}

func TestCRTClientIsNotTakenForAProxy(t *testing.T) {
	profile := findRetryProfile("aws-cli/2.34.24 CRTS3NativeClient/0.1.x", "", "", false)
	checkEqual(t, "its own names are in lower case", profile.hasLowerCaseNames([]byte("host: a\r\nUser-Agent: b\r\n")), false)
	checkEqual(t, "HAProxy's names are in lower case", profile.hasLowerCaseNames([]byte("host: a\r\nuser-agent: b\r\n")), true)
}
