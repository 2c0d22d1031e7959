package rpc

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"stripeseal/internal/rawsocket"
)

const (
	readBufferSize = 64 << 10
	tlsRecordSize  = 16 << 10
	// stallTimeout closes a connection whose peer holds memory: it has stopped in the middle of a
	// large frame, or does not read.
	stallTimeout = 10 * time.Second
	// writeTimePerByte extends stallTimeout for a large write, to a rate of 1 MB/s.
	writeTimePerByte = time.Microsecond
)

var (
	readBuffers = sync.Pool{New: func() any { return new([readBufferSize]byte) }}
	tlsWriters  = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordSize) }}
)

// socket does the I/O of one connection. It has one reader and one writer at a time.
type socket struct {
	tcp *net.TCPConn
	raw syscall.RawConn
	// session is nil without TLS.
	session   *tls.Conn
	isClosing atomic.Bool

	hasReadDeadline bool
	// writeFunction is a closure over the next three fields, so that a write does not allocate.
	writeFunction func(descriptor uintptr) bool
	writeParts    [][]byte
	writtenSize   int
	writeError    syscall.Errno
}

func newSocket(tcp *net.TCPConn, session *tls.Conn) (*socket, error) {
	raw, err := tcp.SyscallConn()
	s := &socket{tcp: tcp, raw: raw, session: session}
	s.writeFunction = func(descriptor uintptr) bool {
		s.writtenSize, s.writeError = rawsocket.SendParts(descriptor, s.writeParts)
		return true
	}
	return s, err
}

func (s *socket) getStream() net.Conn {
	if s.session != nil {
		return s.session
	}
	return s.tcp
}

// close returns once no read or write is running, so a frameReceiver must not call it directly.
func (s *socket) close() {
	s.isClosing.Store(true)
	s.tcp.Close()
}

// writeWithoutBlocking returns the parts that the kernel did not take. It modifies parts.
func (s *socket) writeWithoutBlocking(parts [][]byte) ([][]byte, error) {
	if s.session != nil {
		return parts, nil
	}
	s.writeParts = parts[:min(len(parts), rawsocket.MaxPartCount)]
	err := s.raw.Write(s.writeFunction)
	s.writeParts = nil
	switch {
	case err != nil:
		return nil, err
	case s.writeError != 0 && s.writeError != syscall.EAGAIN && s.writeError != syscall.EINTR:
		return nil, s.writeError
	}
	size := s.writtenSize
	for len(parts) > 0 && size >= len(parts[0]) {
		size, parts = size-len(parts[0]), parts[1:]
	}
	if size > 0 {
		parts[0] = parts[0][size:]
	}
	return parts, nil
}

// writeAll writes parts, of at most size bytes. It modifies parts.
func (s *socket) writeAll(parts [][]byte, size int) error {
	parts, err := s.writeWithoutBlocking(parts)
	if len(parts) == 0 {
		return err
	}
	if err := s.tcp.SetWriteDeadline(time.Now().Add(stallTimeout + time.Duration(size)*writeTimePerByte)); err != nil {
		return err
	}
	buffers := net.Buffers(parts)
	if s.session == nil {
		_, err = buffers.WriteTo(s.tcp)
	} else {
		writer := tlsWriters.Get().(*bufio.Writer)
		writer.Reset(s.session)
		_, err = buffers.WriteTo(writer)
		err = errors.Join(err, writer.Flush())
		writer.Reset(nil)
		tlsWriters.Put(writer)
	}
	return errors.Join(err, s.tcp.SetWriteDeadline(time.Time{}))
}

// readFrames feeds parser until the connection fails.
func (s *socket) readFrames(parser *frameParser) error {
	if s.session != nil {
		buffer := make([]byte, tlsRecordSize)
		for {
			if _, err := s.readOnce(parser, buffer, s.session.Read); err != nil {
				return err
			}
		}
	}
	// All reads are in one RawConn.Read, which waits for the next readiness event whenever the
	// function returns false. An idle connection therefore holds no buffer, and a short read is not
	// followed by a second system call that only returns EAGAIN. An end of stream that arrived with
	// the last data is noticed at the next write or keepalive.
	var readError error
	err := s.raw.Read(func(descriptor uintptr) bool {
		buffer := readBuffers.Get().(*[readBufferSize]byte)
		defer readBuffers.Put(buffer)
		read := func(target []byte) (int, error) {
			size, errno := rawsocket.Receive(descriptor, target)
			if errno != 0 {
				return 0, errno
			}
			return size, nil
		}
		for !s.isClosing.Load() {
			isFull, err := s.readOnce(parser, buffer[:], read)
			switch {
			case errors.Is(err, syscall.EINTR):
			case errors.Is(err, syscall.EAGAIN), err == nil && !isFull:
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
	isDirect := len(body) >= len(buffer)
	if isDirect {
		buffer = body
	}
	size, err := read(buffer)
	switch {
	case size <= 0 && err != nil:
		return false, err
	case size == 0:
		return false, io.EOF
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
