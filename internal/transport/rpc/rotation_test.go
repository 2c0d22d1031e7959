package rpc

import "testing"

func TestRotationClosesDialedConnections(t *testing.T) {
	lockedOut, caller := startNode(t, Config{}), startNode(t, Config{})
	expectCallError(t, caller, lockedOut.GetAddress(), methodNodeEcho, nil)
	caller.SetNodeSecrets("next secret", testNodeSecret)
	expectCallError(t, caller, lockedOut.GetAddress(), methodNodeEcho, nil)
	caller.SetNodeSecrets("next secret", "")
	expectCallError(t, caller, lockedOut.GetAddress(), methodNodeEcho, ErrDenied)
}
