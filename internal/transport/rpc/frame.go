package rpc

import (
	"encoding/binary"
	"fmt"
)

// After the handshake, a connection carries frames. A frame is a little-endian header and a body:
//
//	body size (4), kind (2), method (2), call ID (4)
//
// The dialer sends requests, messages and pings. The acceptor sends the other kinds. On a shared connection, both send all.
const frameHeaderSize = 12

type frameKind uint16

const (
	frameRequest frameKind = iota + 1
	frameMessage
	framePing
	framePong
	frameResponse
	frameError // the body is the text of a RemoteError
	frameNoHandler
	frameOverloaded
	frameDenied
)

type frameHeader struct {
	size   int
	kind   frameKind
	method Method
	callID uint32
}

func (h frameHeader) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(h.size))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(h.kind))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(h.method))
	return binary.LittleEndian.AppendUint32(buffer, h.callID)
}

func decodeFrameHeader(buffer *[frameHeaderSize]byte) frameHeader {
	return frameHeader{
		size:   int(binary.LittleEndian.Uint32(buffer[0:])),
		kind:   frameKind(binary.LittleEndian.Uint16(buffer[4:])),
		method: Method(binary.LittleEndian.Uint16(buffer[6:])),
		callID: binary.LittleEndian.Uint32(buffer[8:]),
	}
}

// convertReply returns the result of a call that was answered with the given frame.
func convertReply(kind frameKind, body []byte) ([]byte, error) {
	switch kind {
	case frameResponse:
		return body, nil
	case frameNoHandler:
		return nil, fmt.Errorf("%w: peer has no handler for the method", ErrNotSent)
	case frameOverloaded:
		return nil, ErrOverloaded
	case frameDenied:
		return nil, ErrDenied
	default:
		return nil, RemoteError(body)
	}
}

// frameReceiver is one side of a connection. Its methods must not block.
type frameReceiver interface {
	// admitFrame returns false to have the body discarded without an allocation.
	admitFrame(header frameHeader) (bool, error)
	// inspectFrame gets an admitted frame that has arrived in one read. It must not retain body.
	inspectFrame(header frameHeader, body []byte)
	// getBodyBuffer returns header.size bytes for the body of any other admitted frame, or nil for new memory.
	getBodyBuffer(header frameHeader) []byte
	// receiveFrame takes ownership of that body.
	receiveFrame(header frameHeader, body []byte)
	// recordRead follows each read. isPartial means that it ended inside a frame.
	recordRead(isPartial bool)
}

// frameParser assembles frames from arbitrary pieces of the stream.
type frameParser struct {
	receiver     frameReceiver
	headerBuffer [frameHeaderSize]byte
	headerLength int
	header       frameHeader
	isAdmitted   bool
	body         []byte
	// missingSize is the number of bytes of the body that have not arrived.
	missingSize int
}

// getMissingBody returns the unfilled part of an admitted body. A caller that reads into it then
// calls advanceBody.
func (p *frameParser) getMissingBody() []byte {
	if !p.isAdmitted {
		return nil
	}
	return p.body[len(p.body)-p.missingSize:]
}

func (p *frameParser) advanceBody(size int) {
	if p.missingSize -= size; p.missingSize > 0 {
		return
	}
	body, isAdmitted := p.body, p.isAdmitted
	p.headerLength, p.body, p.isAdmitted = 0, nil, false
	if isAdmitted {
		p.receiver.receiveFrame(p.header, body)
	}
}

// parseBytes consumes input, and does not retain it.
func (p *frameParser) parseBytes(input []byte) (err error) {
	for len(input) > 0 {
		if p.headerLength < frameHeaderSize {
			count := copy(p.headerBuffer[p.headerLength:], input)
			if input, p.headerLength = input[count:], p.headerLength+count; p.headerLength < frameHeaderSize {
				return nil
			}
			if p.header = decodeFrameHeader(&p.headerBuffer); p.header.size > MaxBodySize {
				return fmt.Errorf("frame of %d bytes exceeds %d", p.header.size, MaxBodySize)
			}
			if p.isAdmitted, err = p.receiver.admitFrame(p.header); err != nil {
				return err
			}
			if p.isAdmitted && p.header.size <= len(input) {
				p.headerLength, p.isAdmitted = 0, false
				p.receiver.inspectFrame(p.header, input[:p.header.size])
				input = input[p.header.size:]
				continue
			}
			if p.missingSize = p.header.size; p.isAdmitted {
				if p.body = p.receiver.getBodyBuffer(p.header); p.body == nil {
					p.body = allocateBody(p.header)
				}
			}
		}
		count := min(p.missingSize, len(input))
		copy(p.getMissingBody(), input[:count])
		input = input[count:]
		p.advanceBody(count)
	}
	return nil
}
