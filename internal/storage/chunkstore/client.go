package chunkstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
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
	// recipient is the node of BindNode, or 0.
	recipient clustermap.NodeID
}

// NewClient returns a Client that calls nodes through transport.
func NewClient(_ sched.Scheduler, transport rpc.Transport) Client {
	return rpcClient{transport: transport}
}

// NewNodeClient returns a Client that can free no chunk once a forced recovery has revoked incarnation.
func NewNodeClient(transport rpc.Transport, incarnation uint64) Client {
	return rpcClient{transport: transport, incarnation: incarnation}
}

func (c rpcClient) BindNode(node *clustermap.Node) Client {
	c.recipient = node.ID
	return c
}

// checkResponder reads the last field of a response.
func (c rpcClient) checkResponder(address string, reader *wire.Reader) error {
	if c.recipient == 0 || reader.Err() != nil {
		return reader.Err()
	}
	if responder := clustermap.NodeID(reader.Uvarint()); responder != c.recipient {
		return fmt.Errorf("%s is node %d, expected node %d", address, responder, c.recipient)
	}
	return nil
}

// callWithoutResult calls a method whose response has only the node's ID.
func (c rpcClient) callWithoutResult(address string, method rpc.Method, request []byte) error {
	response, err := c.call(address, method, defaultTimeout, request)
	if err != nil {
		return err
	}
	if c.recipient != 0 && len(response) == 0 {
		_, _, err := c.FindMissing(address, nil) // Its response has the storage epoch.
		return err
	}
	return c.checkResponder(address, wire.NewReader(response))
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
	return c.sendChunk(address, rpc.MethodWriteChunk, id, parts, checksum, cause)
}

func (c rpcClient) WriteThrough(address string, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	return c.sendChunk(address, rpc.MethodWriteChunkThrough, id, parts, checksum, cause)
}

func (c rpcClient) WriteReserved(address string, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	storageEpoch, err := c.Write(address, id, parts, checksum, cause)
	if !errors.Is(err, ErrFull) {
		return storageEpoch, err
	}
	return c.sendChunk(address, rpc.MethodWriteChunkReserved, id, parts, checksum, cause)
}

func (c rpcClient) sendChunk(address string, method rpc.Method, id ChunkID, parts [][]byte, checksum uint32, cause device.Cause) (uint64, error) {
	header := wire.AppendUint32(append(id.Append(newRequest()), byte(cause)), checksum)
	response, err := c.call(address, method, defaultTimeout, append([][]byte{header}, parts...)...)
	if err != nil {
		return 0, err
	}
	reader := wire.NewReader(response)
	storageEpoch := reader.Uint64()
	return storageEpoch, c.checkResponder(address, reader)
}

func getReadTimeout(priority Priority) time.Duration {
	if priority == PriorityInteractive {
		return interactiveTimeout
	}
	return defaultTimeout
}

func encodeRead(extent Extent, priority Priority, cause device.Cause) []byte {
	request := append(extent.Chunk.Append(newRequest()), byte(priority), byte(cause))
	request = wire.AppendUvarint(wire.AppendUvarint(request, extent.Offset), extent.Length)
	if extent.Flow != 0 {
		request = wire.AppendUint32(request, uint32(extent.Flow))
	}
	return request
}

func (c rpcClient) Read(address string, extent Extent, priority Priority, cause device.Cause) ([]byte, error) {
	method := rpc.MethodReadChunkBulk
	if priority != PriorityBackground && extent.Length <= maxSmallReadSize {
		method = rpc.MethodReadChunk
	}
	data, err := c.call(address, method, getReadTimeout(priority), encodeRead(extent, priority, cause))
	if err == nil && len(data) != extent.Length {
		return nil, fmt.Errorf("read from %s returned %d bytes, expected %d: %w", address, len(data), extent.Length, wire.ErrMalformed)
	}
	return data, err
}

func (c rpcClient) ReadVerified(address string, id ChunkID, priority Priority, cause device.Cause) ([]byte, error) {
	return c.call(address, rpc.MethodReadChunkVerified, getReadTimeout(priority), append(id.Append(newRequest()), byte(priority), byte(cause)))
}

func (c rpcClient) Free(address string, ids []ChunkID) error {
	return c.sendIDs(address, rpc.MethodFreeChunks, ids)
}

func (c rpcClient) Abandon(address string, ids []ChunkID) error {
	return c.sendIDs(address, rpc.MethodAbandonChunks, ids)
}

func (c rpcClient) sendIDs(address string, method rpc.Method, ids []ChunkID) error {
	for batch := range slices.Chunk(ids, maxBatchSize) {
		request := wire.AppendUvarint(wire.AppendUint64(appendIDs(newRequest(), batch), c.incarnation), c.recipient)
		if err := c.callWithoutResult(address, method, request); err != nil {
			return err
		}
	}
	return nil
}

func (c rpcClient) Erase(address string, shard clustermap.ShardID) error {
	return c.callWithoutResult(address, rpc.MethodEraseChunks, wire.AppendUvarint(newRequest(), shard))
}

// FindMissing returns the epoch of its first request, so a loss during later ones shows as a change.
func (c rpcClient) FindMissing(address string, ids []ChunkID) (missing []int, storageEpoch uint64, err error) {
	for start := 0; start == 0 || start < len(ids); start += maxBatchSize {
		batch := ids[start:min(start+maxBatchSize, len(ids))]
		response, err := c.call(address, rpc.MethodFindMissingChunks, interactiveTimeout, appendIDs(newRequest(), batch))
		if err != nil {
			return nil, 0, err
		}
		reader := wire.NewReader(response)
		epoch := reader.Uint64()
		if start == 0 {
			storageEpoch = epoch
		}
		for range reader.Int(len(batch)) {
			missing = append(missing, start+reader.Int(len(batch)-1))
		}
		if err := c.checkResponder(address, reader); err != nil {
			return nil, 0, err
		}
	}
	return missing, storageEpoch, nil
}

func (c rpcClient) GetDigest(address string, shard clustermap.ShardID) (Digest, uint64, error) {
	response, err := c.call(address, rpc.MethodGetChunkDigest, interactiveTimeout, wire.AppendUvarint(newRequest(), shard))
	if err != nil {
		return Digest{}, 0, err
	}
	reader := wire.NewReader(response)
	storageEpoch, digest := reader.Uint64(), ReadDigest(reader)
	return digest, storageEpoch, c.checkResponder(address, reader)
}
