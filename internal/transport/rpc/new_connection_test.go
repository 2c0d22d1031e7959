package rpc

import "testing"

func TestNewConnectionIsUsedOnce(t *testing.T) {
	const method = methodNodeEcho | NewConnection
	server, caller := startNode(t, Config{}), startNode(t, Config{})
	server.Handle(method, echoRequest)
	expectCallError(t, caller, server.GetAddress(), methodNodeEcho, nil)
	expectCallError(t, caller, server.GetAddress(), method, nil)
	waitUntil(t, func() bool {
		server.mutex.RLock()
		defer server.mutex.RUnlock()
		return len(server.incoming) == 1
	})
	if err := server.listener.Close(); err != nil {
		t.Fatal(err)
	}
	expectCallError(t, caller, server.GetAddress(), methodNodeEcho, nil)
	expectCallError(t, caller, server.GetAddress(), method, ErrNotSent)
}
