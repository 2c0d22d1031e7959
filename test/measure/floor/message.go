//go:build linux

package main

import (
	"encoding/binary"
	"time"
)

type messageKind uint8

const (
	kindPut messageKind = iota
	kindDelete
	kindGet
	// kindColdGet is a get that reads a chunk on another node.
	kindColdGet
	kindResponse
	kindAppend
	kindAcknowledge
	kindConfirm
	kindReadChunk
	kindWriteChunk
	kindCounters
)

// These are the sizes of a header, of the heads of an S3 request and its response, and of a log entry.
const headerSize, requestHeadSize, responseHeadSize, entrySize = 20, 450, 200, 150

const (
	maxNodeCount = 200
	// Each node has clientConnectionCount connections, which follow the nodes in its list of links.
	clientConnectionCount = 16
	// clientGreeting is the first byte of a client. That of a node is its index.
	clientGreeting = 255
)

// header precedes each body. gateway, client and leader are indexes of links. The id of a request is its intended start time.
type header struct {
	kind                    messageKind
	gateway, client, leader uint8
	tileSize                uint32
	id                      uint64
}

func (h header) appendTo(buffer []byte, bodySize int) []byte {
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(bodySize)), byte(h.kind), h.gateway, h.client, h.leader)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, h.tileSize), h.id)
}

func decodeHeader(buffer []byte) (_ header, bodySize int) {
	order := binary.LittleEndian
	return header{messageKind(buffer[4]), buffer[5], buffer[6], buffer[7], order.Uint32(buffer[8:]), order.Uint64(buffer[12:])}, int(order.Uint32(buffer))
}

// counters is the body of the response to kindCounters, in the order of counterNames.
type counters [len(counterNames)]int64

var counterNames = [...]string{"cpu_us", "context_switches", "node_messages", "node_bytes", "syncs", "journal_bytes"}

// getTime returns the calendar time, which all processes share.
func getTime() time.Duration { return time.Duration(time.Now().UnixNano()) }
