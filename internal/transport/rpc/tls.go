package rpc

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
	"syscall"
)

const tlsRecordSize = 16 << 10

var (
	tlsWriters        = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tlsRecordSize) }}
	ciphertextBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// tlsStream is a TLS session that does not block once its socket carries frames. Frames can then
// be sent by their sender, and many records share a system call.
type tlsStream struct {
	// Conn is the TCP connection, which the handshake uses directly.
	net.Conn
	session    *tls.Conn
	isDetached bool

	// descriptor is valid while the socket reads. isDrained means that its last read was short.
	descriptor uintptr
	isDrained  bool

	// mutex guards ciphertext, because the session's reader writes alerts.
	mutex      sync.Mutex
	ciphertext *[]byte
}

// newTLSStream takes tls.Client or tls.Server.
func newTLSStream(tcp net.Conn, newSession func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *tlsStream {
	stream := &tlsStream{Conn: tcp}
	stream.session = newSession(stream, config)
	return stream
}

// Read returns syscall.EAGAIN instead of waiting. The session resumes after that temporary error.
func (s *tlsStream) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Read(buffer)
	}
	if s.isDrained {
		return 0, syscall.EAGAIN
	}
	size, err := receive(s.descriptor, buffer)
	s.isDrained = err == nil && size < len(buffer)
	return size, err
}

// Write collects records for encrypt.
func (s *tlsStream) Write(records []byte) (int, error) {
	if !s.isDetached {
		return s.Conn.Write(records)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ciphertext == nil {
		s.ciphertext = ciphertextBuffers.Get().(*[]byte)
	}
	*s.ciphertext = append(*s.ciphertext, records...)
	return len(records), nil
}

// encrypt returns the records of the first maxInlineWriteSize bytes of parts, which are not empty,
// and the remaining parts. It modifies parts.
func (s *tlsStream) encrypt(parts [][]byte) (ciphertext *[]byte, rest [][]byte, err error) {
	writer := tlsWriters.Get().(*bufio.Writer)
	writer.Reset(s.session)
	for freeSpace := maxInlineWriteSize; len(parts) > 0 && freeSpace > 0; {
		part := parts[0][:min(len(parts[0]), freeSpace)]
		_, _ = writer.Write(part) // Flush returns the error.
		freeSpace, parts = freeSpace-len(part), skipBytes(parts, len(part))
	}
	err = writer.Flush()
	writer.Reset(nil)
	tlsWriters.Put(writer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ciphertext, s.ciphertext = s.ciphertext, nil
	return ciphertext, parts, err
}
