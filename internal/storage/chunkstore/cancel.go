package chunkstore

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/transport/rpc"
)

// A cancellation names a read only by its extent. If it removes another caller's equal read, that caller gets ErrBusy
// and repeats it.

func (c rpcClient) CancelRead(address string, extent Extent) {
	c.transport.Send(address, rpc.MethodCancelChunkRead, encodeRead(extent, PriorityInteractive, device.CauseRead))
}

func (s *Store) handleCancelRead(request rpc.Request) {
	reader := wire.NewReader(request.Body)
	version := reader.Byte()
	extent, _, _ := decodeRead(reader)
	if reader.Err() != nil || version != protocolVersion {
		return
	}
	if disk, entry := s.findReadableChunk(extent.Chunk); disk != nil {
		for offset, length := range disk.locateExtent(entry, extent) {
			disk.io.cancelRead(offset, length, extent.Flow)
		}
	}
}

// cancelRead fails one client's read that has not started with ErrBusy, if there is one.
func (s *diskScheduler) cancelRead(offset int64, length int, flow Flow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for class := range classSeal {
		queue := &s.queue.classes[class]
		for index, waiting := range queue.waiting {
			if waiting.offset == offset && waiting.length == length && waiting.flowID == flow && !waiting.isWrite && !waiting.isStarted {
				queue.take(index)
				waiting.isServed, waiting.err = true, ErrBusy
				waiting.signal.Notify()
				return
			}
		}
	}
}
