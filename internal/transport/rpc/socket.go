package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"stripeseal/internal/transport/rawsocket"
)

const (
	readBufferSize = 64 << 10
	// stallTimeout closes a connection whose peer holds memory: it has stopped in the middle of a
	// large frame, or does not read.
	stallTimeout = 10 * time.Second
	// minWriteProgress is the bytes that a peer must read within each stallTimeout.
	minWriteProgress = 64 << 10
)

var readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}

// socket does the I/O of one connection. It has one reader and one writer at a time.
type socket struct {
	tcp *net.TCPConn
	raw syscall.RawConn
	// tls is nil without TLS.
	tls       *tlsStream
	isClosing atomic.Bool
	// unsent is the end of ciphertext that the kernel has not taken. Both are nil without TLS.
	ciphertext  *[]byte
	unsent      [][]byte
	unsentArray [1][]byte

	hasReadDeadline bool
	acks            rawsocket.ACKDelayer
	// writeFunction is a closure over the next three fields, so that a write does not allocate.
	writeFunction func(descriptor uintptr) bool
	writeParts    [][]byte
	writtenSize   int
	writeError    syscall.Errno
}

func newSocket(tcp *net.TCPConn, stream *tlsStream) (*socket, error) {
	raw, err := tcp.SyscallConn()
	s := &socket{tcp: tcp, raw: raw, tls: stream}
	s.writeFunction = func(descriptor uintptr) bool {
		s.acks.PrepareWrite(descriptor)
		s.writtenSize, s.writeError = rawsocket.SendParts(descriptor, s.writeParts)
		return true
	}
	return s, err
}

// getReadiness reports whether the kernel has bytes for the reader, and space for the writer.
func (s *socket) getReadiness() (isReadable, isWritable bool) {
	_ = s.raw.Control(func(descriptor uintptr) {
		// Unlike POLLIN, a peek does not mistake the end of the stream for bytes.
		size, _, _ := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
		_, _ = unix.Poll(polled, 0)
		isReadable, isWritable = size > 0, polled[0].Revents == unix.POLLOUT
	})
	return isReadable, isWritable
}

// hasSendBacklog reports whether the kernel is still sending more than a few small frames. It can hold megabytes.
func (s *socket) hasSendBacklog() (hasBacklog bool) {
	const minBacklogSize = 4 << 10
	_ = s.raw.Control(func(descriptor uintptr) { // A closed socket has none.
		size, err := rawsocket.GetSendQueueSize(descriptor)
		hasBacklog = err == nil && size >= minBacklogSize
	})
	return hasBacklog
}

// getStream is for the handshake.
func (s *socket) getStream() net.Conn {
	if s.tls != nil {
		return s.tls.session
	}
	return s.tcp
}

// endHandshake precedes all frames.
func (s *socket) endHandshake() error {
	if s.tls != nil {
		s.tls.isDetached = true
	}
	return s.tcp.SetDeadline(time.Time{})
}

// close returns once no read or write is running, so a frameReceiver must not call it directly.
func (s *socket) close() {
	s.isClosing.Store(true)
	s.tcp.Close()
}

// writeWithoutBlocking reports whether it has written all of parts, and else returns the argument
// for writeAll. It modifies parts.
func (s *socket) writeWithoutBlocking(parts [][]byte) (rest [][]byte, isDone bool, err error) {
	if s.tls == nil {
		rest, err = s.sendParts(parts)
		return rest, len(rest) == 0, err
	}
	if s.ciphertext, rest, err = s.tls.encrypt(parts); err != nil {
		return nil, false, err
	}
	if s.unsent, err = s.sendParts(append(s.unsentArray[:0], *s.ciphertext)); len(s.unsent) == 0 {
		s.releaseCiphertext()
	}
	return rest, len(rest) == 0 && s.ciphertext == nil, err
}

func (s *socket) releaseCiphertext() {
	*s.ciphertext = (*s.ciphertext)[:0]
	ciphertextBuffers.Put(s.ciphertext)
	s.ciphertext, s.unsentArray[0] = nil, nil
}

// sendParts returns the parts that the kernel did not take. It modifies parts.
func (s *socket) sendParts(parts [][]byte) ([][]byte, error) {
	s.writeParts = parts[:min(len(parts), rawsocket.MaxPartCount)]
	err := s.raw.Write(s.writeFunction)
	s.writeParts = nil
	switch {
	case err != nil:
		return nil, err
	case s.writeError != 0 && s.writeError != syscall.EAGAIN && s.writeError != syscall.EINTR:
		return nil, s.writeError
	}
	return skipBytes(parts, s.writtenSize), nil
}

// skipBytes removes the first size bytes from parts, which it modifies.
func skipBytes(parts [][]byte, size int) [][]byte {
	for len(parts) > 0 && size >= len(parts[0]) {
		size, parts = size-len(parts[0]), parts[1:]
	}
	if size > 0 {
		parts[0] = parts[0][size:]
	}
	return parts
}

// writeAll writes parts, which it modifies.
func (s *socket) writeAll(parts [][]byte) (err error) {
	for err == nil && (len(parts) > 0 || s.ciphertext != nil) {
		if s.ciphertext != nil {
			err = s.writeBlocking(s.unsent)
			s.releaseCiphertext()
		} else if parts, _, err = s.writeWithoutBlocking(parts); s.tls == nil && len(parts) > 0 {
			return s.writeBlocking(parts)
		}
	}
	return err
}

func (s *socket) writeBlocking(parts net.Buffers) error {
	for {
		if err := s.tcp.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
			return err
		}
		if size, err := parts.WriteTo(s.tcp); size < minWriteProgress || !errors.Is(err, os.ErrDeadlineExceeded) {
			return errors.Join(err, s.tcp.SetWriteDeadline(time.Time{}))
		}
	}
}

// receive reads from a non-blocking socket.
func receive(descriptor uintptr, buffer []byte) (int, error) {
	switch size, errno := rawsocket.Receive(descriptor, buffer); {
	case errno != 0:
		return 0, errno
	case size == 0:
		return 0, io.EOF
	default:
		return size, nil
	}
}

// readFrames feeds parser until the connection fails. It calls onDrain before each wait for input.
func (s *socket) readFrames(parser *frameParser, onDrain func(isPartial bool)) error {
	// All reads are in one RawConn.Read, which waits for the next readiness event whenever the
	// function returns false. An idle connection therefore holds no buffer, and a short read is not
	// followed by a second system call that only returns EAGAIN. An end of stream that arrived with
	// the last data is noticed at the next write or keepalive.
	var readError error
	err := s.raw.Read(func(descriptor uintptr) bool {
		buffer := readBuffers.Get().(*[readBufferSize]byte)
		defer readBuffers.Put(buffer)
		read := func(target []byte) (int, error) { return receive(descriptor, target) }
		if s.tls != nil {
			s.tls.descriptor, s.tls.isDrained, read = descriptor, false, s.tls.session.Read
		}
		for !s.isClosing.Load() {
			isFull, err := s.readOnce(parser, buffer[:], read)
			switch {
			case errors.Is(err, syscall.EINTR):
			case errors.Is(err, syscall.EAGAIN), err == nil && !isFull && s.tls == nil:
				onDrain(parser.headerLength > 0)
				return false
			case err != nil:
				readError = err
				return true
			}
		}
		readError = net.ErrClosed
		return true
	})
	return errors.Join(err, readError)
}

// readOnce reads into buffer, or directly into a large body, and reports whether it filled that.
func (s *socket) readOnce(parser *frameParser, buffer []byte, read func([]byte) (int, error)) (bool, error) {
	body := parser.getMissingBody()
	isDirect := len(body) >= len(buffer) || s.tls != nil && len(body) > 0
	if isDirect {
		buffer = body
	}
	size, err := read(buffer)
	switch {
	case size == 0:
		return false, err
	case isDirect:
		parser.advanceBody(size)
	default:
		if err := parser.parseBytes(buffer[:size]); err != nil {
			return false, err
		}
	}
	parser.receiver.recordRead(parser.headerLength > 0)
	if holdsMemory := len(parser.body) > readBufferSize; holdsMemory || s.hasReadDeadline {
		var deadline time.Time
		if s.hasReadDeadline = holdsMemory; holdsMemory {
			deadline = time.Now().Add(stallTimeout)
		}
		err = errors.Join(err, s.tcp.SetReadDeadline(deadline))
	}
	return size == len(buffer), err
}
