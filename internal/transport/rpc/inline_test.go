package rpc

import (
	"bytes"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
)

// groupedEcho answers its calls once it is started, each with the number of those calls.
type groupedEcho struct {
	mutex      sync.Mutex
	responders []Responder
}

func (g *groupedEcho) acceptCall(_ Request, responder Responder) Starter {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.responders = append(g.responders, responder)
	return g
}

func (g *groupedEcho) Start() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	response := [][]byte{[]byte(strconv.Itoa(len(g.responders)))}
	for _, responder := range g.responders {
		go func() {
			responder.QueueResponse(response)
			responder.Flush()
		}()
	}
	g.responders = nil
}

func TestGroupedCallsShareOneStart(t *testing.T) {
	const callCount = 10
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	server.HandleInline(methodCustom, new(groupedEcho).acceptCall)
	// This also opens the connection, which would otherwise send a part of the group.
	for _, endpoint := range []*Endpoint{caller, server} {
		if response, err := endpoint.Call(t.Context(), server.GetAddress(), methodCustom, testTimeout); err != nil || string(response) != "1" {
			t.Fatalf("a single call was started as one of %q, and its error is %v", response, err)
		}
	}
	connection, err := caller.selectConnection(server.GetAddress(), frameHeader{method: methodCustom})
	if err != nil {
		t.Fatal(err)
	}
	for isWriting := true; isWriting; runtime.Gosched() {
		connection.writer.mutex.Lock()
		isWriting = connection.writer.isWriting
		connection.writer.mutex.Unlock()
	}
	group, responses := new(CallGroup), make(chan []byte, callCount)
	for range callCount {
		caller.StartCall(group, server.GetAddress(), methodCustom, testTimeout, func(response []byte, _ error) { responses <- response })
	}
	group.Flush()
	for range callCount {
		if response := <-responses; string(response) != strconv.Itoa(callCount) {
			t.Errorf("a call was started as one of %q, expected %d", response, callCount)
		}
	}
}

func TestGroupedResponsesOutliveTheirHandlers(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	var buffers ResponseBuffers
	for round := range 12 {
		group, endpoint := new(CallGroup), []*Endpoint{caller, server}[round%2]
		if round%3 > 0 {
			group.Buffers = &buffers
		}
		var requests, responses [18][]byte
		var pending sync.WaitGroup
		for index := range requests {
			requests[index] = bytes.Repeat([]byte{byte(round), byte(index)}, 1<<index)
			pending.Add(1)
			endpoint.StartCall(group, server.GetAddress(), methodEcho, testTimeout, func(response []byte, _ error) {
				responses[index] = response
				pending.Done()
			}, requests[index])
		}
		group.Flush()
		if pending.Wait(); !slices.EqualFunc(requests[:], responses[:], bytes.Equal) {
			t.Fatalf("a response of round %d differs from its request", round)
		}
		buffers.Release()
	}
}

func TestInlineHandlerAnswersAtOnceOrInATask(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	server.HandleInline(methodCustom, func(request Request, responder Responder) Starter {
		respond := func() {
			responder.QueueResponse([][]byte{[]byte("answered "), request.Body})
			responder.Flush()
		}
		if string(request.Body) == "at once" {
			respond()
			return nil
		}
		responder.Go(respond)
		return new(groupedEcho)
	})
	for _, endpoint := range []*Endpoint{caller, server} {
		for request, expected := range map[string]string{"at once": "answered at once", "later": "answered later"} {
			if response, err := endpoint.Call(t.Context(), server.GetAddress(), methodCustom, testTimeout, []byte(request)); err != nil || string(response) != expected {
				t.Errorf("%q returned %q and %v, expected %q", request, response, err, expected)
			}
		}
	}
	if count := server.classes[methodCustom>>trafficClassShift].handlerCount.Load(); count != 0 {
		t.Errorf("%d calls are still admitted", count)
	}
}

func TestResponsesStayValidUntilRelease(t *testing.T) {
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	var callers sync.WaitGroup
	for callerIndex := range 8 {
		callers.Go(func() {
			var buffers ResponseBuffers
			var requests, responses, retainedRequests, retainedResponses [][]byte
			for index := range 300 {
				request := bytes.Repeat([]byte{byte(callerIndex), byte(index)}, index*index%5000<<(index%7))
				group, received := new(CallGroup), make(chan []byte, 1)
				if index%5 < 4 {
					group.Buffers = &buffers
				}
				caller.StartCall(group, server.GetAddress(), methodEcho, testTimeout, func(response []byte, _ error) { received <- response }, request)
				group.Flush()
				response := <-received
				if group.Buffers != nil {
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
				t.Error("the response of a group without buffers was reused")
			}
		})
	}
	callers.Wait()
}
