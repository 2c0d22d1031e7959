package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/device"
	"stripeseal/internal/rpc"
	"stripeseal/internal/sched"
	"stripeseal/internal/wire"
)

const (
	interactiveTimeout = 5 * time.Second
	// defaultTimeout exceeds a full queue's service time under the smallest share.
	defaultTimeout = 30 * time.Second
	// maxSmallReadSize is the largest read of a client on the latency-critical connection.
	maxSmallReadSize = 256 << 10
	// maxBatchSize is the number of chunk IDs in one request.
	maxBatchSize = 4096
)

type rpcClient struct {
	transport rpc.Transport
	// incarnation is that of the calling node, or 0.
	incarnation uint64
}

// NewClient returns a Client that calls nodes through transport.
func NewClient(_ sched.Scheduler, transport rpc.Transport) Client {
	return rpcClient{transport: transport}
}

// NewNodeClient returns a Client that can free no chunk once a forced recovery has fenced incarnation.
func NewNodeClient(transport rpc.Transport, incarnation uint64) Client {
	return rpcClient{transport: transport, incarnation: incarnation}
}

func newRequest() []byte { return append(make([]byte, 0, 64), protocolVersion) }

func (c rpcClient) call(address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	response, err := c.transport.Call(context.Background(), address, method, timeout, body...)
	if errors.Is(err, rpc.ErrOverloaded) {
		// A node that refuses a request is not failing, so it must not narrow stripes.
		return nil, fmt.Errorf("%w: %w", ErrBusy, err)
	}
	if err != nil {
		return nil, err
	}
	last := len(response) - 1
	if last < 0 || int(response[last]) >= len(statusErrors) {
		return nil, fmt.Errorf("chunk response from %s: %w", address, wire.ErrMalformed)
	}
	if err := statusErrors[response[last]]; err != nil {
		return nil, err
	}
	return response[:last], nil
}

func (c rpcClient) Write(address string, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	return c.sendChunk(address, methodWrite, id, parts, checksum, cause)
}

func (c rpcClient) WriteThrough(address string, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	return c.sendChunk(address, methodWriteThrough, id, parts, checksum, cause)
}

func (c rpcClient) sendChunk(address string, method rpc.Method, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	header := wire.AppendUint32(append(id.Append(newRequest()), byte(cause)), checksum)
	response, err := c.call(address, method, defaultTimeout, append([][]byte{header}, parts...)...)
	if err != nil {
		return 0, err
	}
	reader := wire.NewReader(response)
	return reader.Uint64(), reader.Err()
}

func getReadTimeout(priority Priority) time.Duration {
	if priority == PriorityInteractive {
		return interactiveTimeout
	}
	return defaultTimeout
}

func (c rpcClient) Read(address string, extent Extent, priority Priority, cause device.Cause) ([]byte, error) {
	method := methodReadBulk
	if priority != PriorityBackground && extent.Length <= maxSmallReadSize {
		method = methodRead
	}
	request := append(extent.Chunk.Append(newRequest()), byte(priority), byte(cause))
	request = wire.AppendUvarint(wire.AppendUvarint(request, extent.Offset), extent.Length)
	if extent.Flow != 0 {
		request = wire.AppendUint32(request, uint32(extent.Flow)) // A node of feature level 1 ignores it.
	}
	data, err := c.call(address, method, getReadTimeout(priority), request)
	if err == nil && len(data) != extent.Length {
		return nil, fmt.Errorf("read from %s returned %d bytes, expected %d: %w", address, len(data), extent.Length, wire.ErrMalformed)
	}
	return data, err
}

func (c rpcClient) ReadVerified(address string, id ChunkID, priority Priority, cause device.Cause) ([]byte, error) {
	return c.call(address, methodReadVerified, getReadTimeout(priority), append(id.Append(newRequest()), byte(priority), byte(cause)))
}

func (c rpcClient) Free(address string, ids []ChunkID) error {
	return c.sendIDs(address, methodFree, ids)
}

func (c rpcClient) Abandon(address string, ids []ChunkID) error {
	return c.sendIDs(address, methodAbandon, ids)
}

func (c rpcClient) Revoke(address string, ids []ChunkID) error {
	return c.sendIDs(address, methodRevoke, ids)
}

func (c rpcClient) sendIDs(address string, method rpc.Method, ids []ChunkID) error {
	for batch := range slices.Chunk(ids, maxBatchSize) {
		if _, err := c.call(address, method, defaultTimeout, wire.AppendUint64(appendIDs(newRequest(), batch), c.incarnation)); err != nil {
			return err
		}
	}
	return nil
}

func (c rpcClient) Erase(address string, shard clustermap.ShardID) error {
	_, err := c.call(address, methodErase, defaultTimeout, wire.AppendUvarint(newRequest(), shard))
	return err
}

// FindMissing returns the epoch of its first request, so a loss during later ones shows as a change.
func (c rpcClient) FindMissing(address string, ids []ChunkID) (missing []int, storageEpoch uint64, err error) {
	for start := 0; start == 0 || start < len(ids); start += maxBatchSize {
		batch := ids[start:min(start+maxBatchSize, len(ids))]
		response, err := c.call(address, methodFindMissing, interactiveTimeout, appendIDs(newRequest(), batch))
		if err != nil {
			return nil, 0, err
		}
		reader := wire.NewReader(response)
		if epoch := reader.Uint64(); start == 0 {
			storageEpoch = epoch
		}
		for range reader.Int(len(batch)) {
			missing = append(missing, start+reader.Int(len(batch)-1))
		}
		if err := reader.Err(); err != nil {
			return nil, 0, err
		}
	}
	return missing, storageEpoch, nil
}
