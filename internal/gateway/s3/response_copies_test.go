package s3

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

func newServerOfNode(id clustermap.NodeID) *Server {
	return NewServer(Config{GetNodeID: func() clustermap.NodeID { return id }})
}

func TestCopyOfAResponseLogVouchesOnlyForEndedResponses(t *testing.T) {
	gateway, holder := newServerOfNode(1), newServerOfNode(2)
	log := &gateway.responses
	delivered, lost, reset := log.add(&loggedResponse{}), log.add(&loggedResponse{}), log.add(&loggedResponse{closedAt: sched.Real{}.Now(), isReset: true, peerEndedAt: sched.Real{}.Now()})
	open := log.add(&loggedResponse{socket: &callerSocket{}})
	log.removeResponse(delivered)
	log.endResponse(lost, time.Hour)
	log.endResponse(reset, time.Hour)
	gateway.CopyResponses(holder.StoreResponseCopy)
	later := log.add(&loggedResponse{})
	log.removeResponse(later)
	// The gateway's next process does not replace that copy.
	restarted := newServerOfNode(1)
	restarted.responses.removeResponse(restarted.responses.add(&loggedResponse{}))
	restarted.CopyResponses(holder.StoreResponseCopy)

	getState := func(response *loggedResponse) protocol.ResponseState {
		return holder.GetResponseState(protocol.ResponseID{Node: 1, Number: response.number})
	}
	checkEqual(t, "settled age of a delivered response", getState(delivered).SettledAge, deliveredAge)
	checkEqual(t, "state of a lost response", getState(lost), protocol.ResponseState{})
	checkEqual(t, "the reset is known", getState(reset).IsReset && getState(reset).PeerEndAge > 0 && getState(reset).SettledAge == 0, true)
	checkEqual(t, "settled age of an open connection", getState(open).SettledAge, unknownAge)
	checkEqual(t, "settled age of a later response", getState(later).SettledAge, unknownAge)
	checkEqual(t, "settled age on another node", holder.GetResponseState(protocol.ResponseID{Node: 3, Number: delivered.number}).SettledAge, unknownAge)
}

func TestCopyOfAResponseLogDoesNotDependOnWallClocks(t *testing.T) {
	gateway, holder := newServerOfNode(1), newServerOfNode(2)
	response := gateway.responses.add(&loggedResponse{})
	gateway.responses.endResponse(response, 0)
	gateway.responses.unconfirmed[response.number].expiresAt += time.Hour
	gateway.CopyResponses(func(content []byte) error {
		// By this time of sending, the caller has an hour more to wait.
		binary.LittleEndian.PutUint64(content[4:], uint64(time.Now().Add(-time.Hour).UnixMilli()))
		return holder.StoreResponseCopy(content)
	})
	time.Sleep(5 * time.Millisecond)
	checkEqual(t, "settled age", holder.GetResponseState(protocol.ResponseID{Node: 1, Number: response.number}).SettledAge, 0)
}

func TestResponseLogIsCopiedUntilItsHolderHasEachChange(t *testing.T) {
	gateway := newServerOfNode(1)
	isCopied := func(result error) (isSent bool) {
		gateway.CopyResponses(func([]byte) error { isSent = true; return result })
		return isSent
	}
	checkEqual(t, "an empty log is copied", isCopied(nil), false)
	gateway.responses.removeResponse(gateway.responses.add(&loggedResponse{}))
	time.Sleep(time.Millisecond)
	checkEqual(t, "a change is copied", isCopied(errors.New("the holder is down")), true)
	checkEqual(t, "a failed copy is repeated", isCopied(nil), true)
	checkEqual(t, "an unchanged log is copied", isCopied(nil), false)
}
