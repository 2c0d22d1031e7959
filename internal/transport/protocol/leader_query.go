package protocol

import "bytes"

// A leader query is an empty write without a bucket. A replica that is asked to relay one waits for a leader first.
var leaderQuery = (&WriteRequest{}).Encode()[0]

// EncodeLeaderQuery returns the request of a rpc.MethodWrite.
func EncodeLeaderQuery() [][]byte { return [][]byte{leaderQuery} }

// IsLeaderQuery takes the request of a rpc.MethodWrite.
func IsLeaderQuery(request []byte) bool { return bytes.Equal(request, leaderQuery) }
