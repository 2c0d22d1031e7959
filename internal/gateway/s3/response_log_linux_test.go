package s3

import (
	"io"
	"testing"

	"golang.org/x/sys/unix"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/transport/protocol"
)

// The gateway closes a connection at once after a response with "Connection: close".
func TestFinalResponseIsDeliveredOnlyIfItIsAcknowledged(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		caller, accepted := connectCaller(t, Config{})
		if isLost {
			raw, err := caller.SyscallConn()
			requireNoError(t, err)
			// The socket filter makes the caller's kernel lose every segment.
			requireNoError(t, raw.Control(func(descriptor uintptr) {
				filter := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				requireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter))
			}))
		}
		server := accepted.request.server
		response := server.responses.add(&loggedResponse{socket: &accepted.socket, needsFailure: true, isFinal: true, answeredAt: sched.Real{}.Now()})
		accepted.lastResponse.Store(response)
		_, err := io.WriteString(accepted, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
		requireNoError(t, err)
		if !isLost {
			waitUntil(t, "the response is acknowledged", func() bool { return accepted.socket.getState() == socketAcknowledged })
		}
		accepted.noteClose()
		state := server.GetResponseState(protocol.ResponseID{Number: response.number})
		checkEqual(t, "the caller may retry", state.SettledAge == 0, isLost)
	}
}

func TestIdleConnectionVouchesForItsResponseUnlessALoadBalancerMayHoldIt(t *testing.T) {
	for _, mayBeHeld := range []bool{false, true} {
		_, accepted := connectCaller(t, Config{})
		server := accepted.request.server
		response := server.responses.add(&loggedResponse{socket: &accepted.socket, mayBeHeld: mayBeHeld, answeredAt: sched.Real{}.Now()})
		accepted.lastResponse.Store(response)
		_, err := io.WriteString(accepted, "HTTP/1.1 204 No Content\r\n\r\n")
		requireNoError(t, err)
		waitUntil(t, "the response is acknowledged", func() bool { return accepted.socket.getState() == socketAcknowledged })
		for _, state := range []string{"idle", "closed by the gateway"} {
			age := server.GetResponseState(protocol.ResponseID{Number: response.number}).SettledAge
			checkEqual(t, "the caller may retry while the connection is "+state, age == 0, mayBeHeld)
			accepted.noteClose()
		}
	}
}

func TestResponseHasTheTimeAtWhichItsCallerHasLeft(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		caller, accepted := connectCaller(t, Config{})
		server := accepted.request.server
		response := server.responses.add(&loggedResponse{socket: &accepted.socket})
		accepted.lastResponse.Store(response)
		if hasLeft {
			requireNoError(t, caller.Close())
			waitUntil(t, "the FIN has arrived", func() bool { return accepted.socket.getState() == socketClosed })
		}
		accepted.noteClose()
		checkEqual(t, "the state has a PeerEndAge", server.GetResponseState(protocol.ResponseID{Number: response.number}).PeerEndAge > 0, hasLeft)
	}
}
