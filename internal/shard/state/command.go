package state

import (
	"fmt"

	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// A log entry's command is its version, the leader's position, and operations. Each operation is
// the size of its part of the entry's payload, its kind and its fields.
const (
	// unframedCommandVersion is that of feature level 1. Only its fields delimit an operation.
	unframedCommandVersion = 1
	// framedCommandVersion puts its length before each operation. A later level can therefore append
	// fields to a kind: its reader reads them if bytes remain.
	framedCommandVersion = 2
	// level3CommandVersion has the same framing. It tells the apply that it may store the records of feature level 3.
	level3CommandVersion = 3
	// level4CommandVersion has the same framing. It selects the records and the results of feature level 4.
	level4CommandVersion = 4
)

// Command is a decoded log entry.
type Command struct {
	version      byte
	Position     protocol.Fence
	Operations   []Operation
	payloadSizes []int
}

// HasLevel3 reports that the cluster had feature level 3. A later command may report false, if its leader had an
// older map.
func (c *Command) HasLevel3() bool { return c.version >= level3CommandVersion }

// HasLevel4 is HasLevel3 for feature level 4.
func (c *Command) HasLevel4() bool { return c.version >= level4CommandVersion }

// ChooseCommandVersion returns the latest version that all nodes read.
func ChooseCommandVersion(current *clustermap.Map) byte {
	switch {
	case current.HasLevel(clustermap.Level4):
		return level4CommandVersion
	case current.HasLevel(clustermap.Level3):
		return level3CommandVersion
	}
	return framedCommandVersion
}

// AppendCommandHeader starts a command.
func AppendCommandHeader(buffer []byte, version byte, position protocol.Fence) []byte {
	return position.Append(append(buffer, version))
}

// AppendOperation appends an encoded operation to a command that has its header.
func AppendOperation(command, encoded []byte) []byte {
	if command[0] >= framedCommandVersion {
		return wire.AppendBytes(command, encoded)
	}
	return append(command, encoded...)
}

func decodeCommand(encoded []byte) (Command, error) {
	reader := wire.NewReader(encoded)
	result := Command{version: reader.Byte(), Position: protocol.ReadFence(reader)}
	if result.version > level4CommandVersion {
		return result, fmt.Errorf("log entry has format version %d, but this release reads up to %d", result.version, level4CommandVersion)
	}
	var frame wire.Reader
	for reader.Len() > 0 {
		if result.version < framedCommandVersion {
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
		return result, fmt.Errorf("decode operation %d of a log entry: %w", len(result.Operations), reader.Err())
	}
	return result, nil
}

func (c *Command) readOperation(reader *wire.Reader) {
	c.payloadSizes = append(c.payloadSizes, int(reader.Uvarint()))
	c.Operations = append(c.Operations, ReadOperation(reader))
}
