package chunkstore

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/transport/rpc"
)

var relayedMethods = []rpc.Method{
	rpc.MethodReadChunk, rpc.MethodReadChunkBulk, rpc.MethodReadChunkVerified,
	rpc.MethodWriteChunk, rpc.MethodWriteChunkThrough, rpc.MethodWriteChunkReserved, rpc.MethodFindMissingChunks,
}

// ServeRelay makes a node relay the calls of Client.NewRelayed.
func ServeRelay(server rpc.Server, transport rpc.Transport) {
	server.Handle(rpc.MethodRelayChunkRead, func(request rpc.Request) ([][]byte, error) {
		reader := wire.NewReader(request.Body)
		address, method := reader.Text(), rpc.Method(reader.Int(math.MaxUint16))
		if reader.Err() != nil || !slices.Contains(relayedMethods, method) {
			return nil, fmt.Errorf("relayed method %d is not a read, a write or a search of chunks", method)
		}
		response, err := transport.Call(context.Background(), address, method, defaultTimeout, reader.Rest())
		return [][]byte{response}, err
	})
}

type relayTransport struct {
	rpc.Transport
	relayAddress string
}

func (t relayTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	header := wire.AppendUvarint(wire.AppendBytes(nil, address), method)
	return t.Transport.Call(ctx, t.relayAddress, rpc.MethodRelayChunkRead, timeout, append([][]byte{header}, body...)...)
}

func (c rpcClient) NewRelayed(relayAddress string) Client {
	return rpcClient{transport: relayTransport{c.transport, relayAddress}, incarnation: c.incarnation}
}
