package chunkstore

import (
	"errors"
	"fmt"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// A request is protocolVersion (1 byte) and the fields on the left. A response is the fields on
// the right and then an index in statusErrors (1 byte); after an error it is only that index.
const protocolVersion = 1

var (
	statusErrors = [...]error{nil, ErrMissing, ErrFull, ErrBusy}
	statusBytes  = [...][]byte{{0}, {1}, {2}, {3}}
)

func (s *Store) addHandlers() {
	server := s.config.Server
	server.Handle(rpc.MethodWriteChunk, s.newWriteHandler(device.File.WriteAt, false))
	server.Handle(rpc.MethodWriteChunkReserved, s.newWriteHandler(device.File.WriteAt, true))
	server.Handle(rpc.MethodWriteChunkThrough, s.newWriteHandler(device.File.WriteThrough, false))
	server.Handle(rpc.MethodReadChunk, newHandler(s.handleRead))
	server.Handle(rpc.MethodReadChunkBulk, newHandler(s.handleRead))
	server.Handle(rpc.MethodReadChunkVerified, newHandler(s.handleReadVerified))
	server.HandleMessage(rpc.MethodCancelChunkRead, s.handleCancelRead)
	server.Handle(rpc.MethodFreeChunks, s.newFreeHandler(s.freeChunks))
	server.Handle(rpc.MethodAbandonChunks, s.newFreeHandler(s.abandonChunks))
	server.Handle(rpc.MethodEraseChunks, s.newIdentifiedHandler(s.handleErase))
	server.Handle(rpc.MethodFindMissingChunks, s.newIdentifiedHandler(s.handleFindMissing))
	server.Handle(rpc.MethodGetChunkDigest, s.newIdentifiedHandler(s.handleGetDigest))
}

func newHandler(handle func(reader *wire.Reader) ([]byte, error)) rpc.Handler {
	return func(request rpc.Request) ([][]byte, error) {
		reader := wire.NewReader(request.Body)
		if version := reader.Byte(); version != protocolVersion {
			return nil, fmt.Errorf("chunk request has version %d, but only version %d is supported", version, protocolVersion)
		}
		response, err := handle(reader)
		if err != nil {
			response = nil
		}
		for status, known := range statusErrors {
			if errors.Is(err, known) {
				return [][]byte{response, statusBytes[status]}, nil
			}
		}
		return nil, err
	}
}

// newIdentifiedHandler is newHandler with the node's ID after the fields of each response.
func (s *Store) newIdentifiedHandler(handle func(reader *wire.Reader) ([]byte, error)) rpc.Handler {
	return newHandler(func(reader *wire.Reader) ([]byte, error) {
		response, err := handle(reader)
		return wire.AppendUvarint(response, s.config.NodeID), err
	})
}

func readCause(reader *wire.Reader) device.Cause {
	return device.Cause(reader.Int(int(device.CauseCount) - 1))
}

func readPriority(reader *wire.Reader) Priority { return Priority(reader.Int(int(PriorityBackground))) }

func appendIDs(buffer []byte, ids []ChunkID) []byte {
	buffer = wire.AppendUvarint(buffer, len(ids))
	for _, id := range ids {
		buffer = id.Append(buffer)
	}
	return buffer
}

func readIDs(reader *wire.Reader) []ChunkID {
	ids := make([]ChunkID, reader.Int(maxBatchSize))
	for index := range ids {
		ids[index] = ReadChunkID(reader)
	}
	return ids
}

func (s *Store) newWriteHandler(write writeMethod, usesReserve bool) rpc.Handler {
	return s.newIdentifiedHandler(func(reader *wire.Reader) ([]byte, error) { return s.handleWrite(reader, write, usesReserve) })
}

func (s *Store) handleWrite(reader *wire.Reader, write writeMethod, usesReserve bool) ([]byte, error) {
	defer rpc.RecycleBody(reader.GetSource())
	id, cause, checksum, data := ReadChunkID(reader), readCause(reader), reader.Uint32(), reader.Rest()
	if err := reader.Err(); err != nil {
		return nil, err
	}
	response := wire.AppendUint64(nil, s.epoch.Load())
	return response, s.writeChunk(id, data, checksum, write, cause, usesReserve)
}

func decodeRead(reader *wire.Reader) (Extent, Priority, device.Cause) {
	id, priority, cause := ReadChunkID(reader), readPriority(reader), readCause(reader)
	extent := Extent{Chunk: id, Offset: reader.Int(chunkSizeLimit), Length: reader.Int(chunkSizeLimit)}
	if reader.Len() > 0 {
		extent.Flow = Flow(reader.Uint32())
	}
	return extent, priority, cause
}

func (s *Store) handleRead(reader *wire.Reader) ([]byte, error) {
	extent, priority, cause := decodeRead(reader)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	return s.readRange(extent, priority, cause)
}

func (s *Store) handleReadVerified(reader *wire.Reader) ([]byte, error) {
	id, priority, cause := ReadChunkID(reader), readPriority(reader), readCause(reader)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	// The chunk may be about to be replaced, and its leader may leave it to the orphan sweep.
	if cause == device.CauseRepair || cause == device.CauseRebalance || cause == device.CauseLeveling {
		s.orphans.enqueue(id)
	}
	return s.readVerified(id, priority, cause)
}

// newFreeHandler returns the handler of a method whose request is chunk IDs.
func (s *Store) newFreeHandler(free func(ids []ChunkID) error) rpc.Handler {
	return s.newIdentifiedHandler(func(reader *wire.Reader) ([]byte, error) {
		ids, incarnation, recipient := readIDs(reader), reader.Uint64(), clustermap.NodeID(reader.Uvarint())
		switch {
		case reader.Err() != nil:
			return nil, reader.Err()
		case s.config.IsRevoked != nil && s.config.IsRevoked(incarnation):
			return nil, errors.New("a forced recovery has revoked the sender's incarnation")
		case recipient != 0 && recipient != s.config.NodeID:
			return nil, fmt.Errorf("the request is for node %d, but this is node %d", recipient, s.config.NodeID)
		}
		return nil, free(ids)
	})
}

func (s *Store) handleErase(reader *wire.Reader) ([]byte, error) {
	shard := clustermap.ShardID(reader.Uvarint())
	if err := reader.Err(); err != nil {
		return nil, err
	}
	if s.config.CheckErasable != nil {
		if err := s.config.CheckErasable(); err != nil {
			return nil, err
		}
	}
	if !s.orphans.sweepShard(shard) || !s.orphans.sweepDamaged() {
		return nil, fmt.Errorf("the leader of shard %d did not list its orphan chunks", shard)
	}
	return nil, s.eraseFreed()
}

func (s *Store) handleFindMissing(reader *wire.Reader) ([]byte, error) {
	ids := readIDs(reader)
	if err := reader.Err(); err != nil {
		return nil, err
	}
	response := wire.AppendUint64(nil, s.epoch.Load())
	if err := s.checkRestores(); err != nil {
		return nil, err
	}
	missing := s.findMissing(ids)
	response = wire.AppendUvarint(response, len(missing))
	for _, index := range missing {
		response = wire.AppendUvarint(response, index)
	}
	return response, nil
}
