package chunkstore

import (
	"context"
	"time"

	"stripeseal/internal/rpc"
)

type pacedTransport struct {
	rpc.Transport
	bytesPerSecond int64
}

func (t pacedTransport) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	return t.Transport.Call(rpc.WithPacing(ctx, t.bytesPerSecond), address, method, timeout, body...)
}

func (c rpcClient) NewPaced(bytesPerSecond int64) Client {
	c.transport = pacedTransport{c.transport, bytesPerSecond}
	return c
}
