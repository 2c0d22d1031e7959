package rpc

import (
	"bytes"
	"sync"
	"testing"
)

func TestInlineHandlerAnswersLaterOrDeclines(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	server.HandleInline(methodEcho, func(request Request, responder Responder) bool {
		if string(request.Body) == "declined" {
			return false
		}
		go func() {
			responder.QueueResponse([][]byte{[]byte("inline "), request.Body})
			responder.Flush()
		}()
		return true
	})
	for _, endpoint := range []*Endpoint{caller, server} {
		for request, expected := range map[string]string{"declined": "declined", "accepted": "inline accepted"} {
			if response, err := endpoint.Call(t.Context(), server.GetAddress(), methodEcho, testTimeout, []byte(request)); err != nil || string(response) != expected {
				t.Errorf("%q returned %q and %v, expected %q", request, response, err, expected)
			}
		}
	}
	if count := server.classes[methodEcho>>trafficClassShift].handlerCount.Load(); count != 0 {
		t.Errorf("%d calls are still admitted", count)
	}
}

func TestResponsesStayValidUntilRelease(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	var callers sync.WaitGroup
	for callerIndex := range 8 {
		callers.Go(func() {
			var buffers ResponseBuffers
			ctx := WithResponseBuffers(t.Context(), methodEcho, &buffers)
			var requests, responses, retainedRequests, retainedResponses [][]byte
			for index := range 300 {
				request := bytes.Repeat([]byte{byte(callerIndex), byte(index)}, index*index%5000<<(index%7))
				method := []Method{methodEcho, methodBulkEcho}[index%5/4]
				response, err := caller.Call(ctx, server.GetAddress(), method, testTimeout, request)
				if err != nil {
					t.Error(err)
				}
				if method == methodEcho {
					requests, responses = append(requests, request), append(responses, response)
				} else {
					retainedRequests, retainedResponses = append(retainedRequests, request), append(retainedResponses, response)
				}
				if index%10 == 9 {
					if !bytes.Equal(bytes.Join(requests, nil), bytes.Join(responses, nil)) {
						t.Errorf("a response before call %d changed before its release", index)
					}
					buffers.Release()
					requests, responses = nil, nil
				}
			}
			if !bytes.Equal(bytes.Join(retainedRequests, nil), bytes.Join(retainedResponses, nil)) {
				t.Error("the response of another method was reused")
			}
		})
	}
	callers.Wait()
}
