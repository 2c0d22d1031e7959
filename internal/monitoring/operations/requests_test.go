package operations

import (
	"testing"

	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func TestEveryStatusIsCounted(t *testing.T) {
	server := countingServer{counts: &requestCounts{}}
	for _, method := range []rpc.Method{rpc.MethodWriteDirect, rpc.MethodFenceBucket} {
		counts := server.findCounts(method)
		for status := protocol.StatusOK; status <= protocol.StatusCannotSeal; status++ {
			counts.countResponse([][]byte{(&protocol.Header{Status: status}).Append(nil)})
			if counts == nil || int(status) >= len(counts) || counts[status].Load() != 1 || outcomeNames[status] == "" {
				t.Errorf("status %d of method %d is not counted under a name", status, method)
			}
		}
	}
}
