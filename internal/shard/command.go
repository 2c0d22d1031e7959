package shard

import (
	"fmt"

	"stripeseal/internal/clustermap"
	"stripeseal/internal/protocol"
	"stripeseal/internal/wire"
)

// A log entry's command is its version, the leader's position, and operations. Each operation is
// the size of its part of the entry's payload, its kind and its fields.
const (
	// unframedCommandVersion is that of feature level 1. Only its fields delimit an operation.
	unframedCommandVersion = 1
	// framedCommandVersion puts its length before each operation. A later level can therefore append
	// fields to a kind: its reader reads them if bytes remain.
	framedCommandVersion = 2
)

// command is a decoded log entry.
type command struct {
	version      byte
	position     protocol.Fence
	operations   []operation
	payloadSizes []int
}

func chooseCommandVersion(current *clustermap.Map) byte {
	if current.HasLevel(clustermap.Level2) {
		return framedCommandVersion
	}
	return unframedCommandVersion
}

func appendCommandHeader(buffer []byte, version byte, position protocol.Fence) []byte {
	return position.Append(append(buffer, version))
}

// appendOperation appends an encoded operation to a command that has its header.
func appendOperation(command, encoded []byte) []byte {
	if command[0] == framedCommandVersion {
		return wire.AppendBytes(command, encoded)
	}
	return append(command, encoded...)
}

func decodeCommand(encoded []byte) (command, error) {
	reader := wire.NewReader(encoded)
	result := command{version: reader.Byte(), position: protocol.ReadFence(reader)}
	if result.version > framedCommandVersion {
		return result, fmt.Errorf("log entry has format version %d, but this release reads up to %d", result.version, framedCommandVersion)
	}
	var frame wire.Reader
	for reader.Len() > 0 {
		if result.version != framedCommandVersion {
			result.readOperation(reader)
			continue
		}
		frame = *wire.NewReader(reader.Bytes())
		result.readOperation(&frame)
		// A replica that skipped a field would diverge from one that applies it.
		if frame.Err() != nil || frame.Len() > 0 {
			reader.Fail()
		}
	}
	if reader.Err() != nil {
		return result, fmt.Errorf("decode operation %d of a log entry: %w", len(result.operations), reader.Err())
	}
	return result, nil
}

func (c *command) readOperation(reader *wire.Reader) {
	c.payloadSizes = append(c.payloadSizes, int(reader.Uvarint()))
	c.operations = append(c.operations, readOperation(reader))
}
