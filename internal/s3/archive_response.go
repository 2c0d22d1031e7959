package s3

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

const (
	// maxWriteSize is the bytes that a caller must receive within Config.Timeout.
	maxWriteSize      = 1 << 20
	drainPollInterval = 5 * time.Millisecond
)

// tarResponse sends a tar stream of unknown length, so that no early end looks complete.
//
// Most readers accept a tar that ends between members, and some ignore HTTP errors. Every pause of the
// stream is therefore inside a member: the last one is withheld after the first block of its PAX header.
// With HTTP/1.0, where a FIN means completion, the socket is set to reset until the end, even if the
// process is killed. See journal/batch-reads.md.
type tarResponse struct {
	request  *request
	withheld []byte
	// output is the response header, the framing and the content of the next small write.
	output []byte
}

func (t *tarResponse) isChunked() bool { return t.request.exchange.Request.Header.IsHTTP11() }

// sendMembers sends all members but the last as a chunk of their own, which a client can parse without a copy.
// The last member starts at lastOffset.
func (t *tarResponse) sendMembers(members []byte, lastOffset int) error {
	if len(members) == 0 {
		return nil
	}
	return t.sendParts(members[:lastOffset], members[lastOffset:], tarBlockSize)
}

// Write sends content of the last member, and withholds its final byte.
func (t *tarResponse) Write(content []byte) (int, error) {
	if len(content) == 0 {
		return 0, nil
	}
	return len(content), t.sendParts(content[:len(content)-1], content[len(content)-1:], 0)
}

// padMember follows the last Write of a member of size bytes.
func (t *tarResponse) padMember(size int) {
	t.withheld = append(t.withheld, make([]byte, -size&(tarBlockSize-1))...)
}

// sendParts sends whole and the first sentSize bytes of last, and withholds the rest.
func (t *tarResponse) sendParts(whole, last []byte, sentSize int) error {
	if err := t.startOutput(); err != nil {
		return err
	}
	if len(whole) > 0 {
		t.appendFraming("%x\r\n", len(whole))
		if err := t.request.connection.sendBytes(t.output, whole); err != nil {
			return err
		}
		t.output = t.output[:0]
		t.appendFraming("\r\n")
	}
	if sentSize > 0 {
		t.appendChunk(last[:sentSize])
	}
	t.withheld = append(t.withheld[:0], last[sentSize:]...)
	return t.request.connection.sendBytes(t.output)
}

// finish sends the end marker.
func (t *tarResponse) finish() error {
	t.withheld = append(t.withheld, make([]byte, 2*tarBlockSize)...)
	if err := t.startOutput(); err != nil {
		return err
	}
	t.appendChunk(nil)
	if err := t.request.connection.sendBytes(t.output); err != nil || t.isChunked() {
		return err
	}
	return t.setResetOnClose(false)
}

// startOutput sets output to what precedes the next member.
func (t *tarResponse) startOutput() error {
	t.output = t.output[:0]
	if !t.request.connection.hasStreamed {
		if err := t.startResponse(); err != nil {
			return err
		}
	}
	if len(t.withheld) > 0 {
		t.appendChunk(t.withheld)
	}
	return nil
}

// appendChunk ends a chunked body if content is empty.
func (t *tarResponse) appendChunk(content []byte) {
	t.appendFraming("%x\r\n", len(content))
	t.output = append(t.output, content...)
	t.appendFraming("\r\n")
}

func (t *tarResponse) appendFraming(format string, arguments ...any) {
	if t.isChunked() {
		t.output = fmt.Appendf(t.output, format, arguments...)
	}
}

func (t *tarResponse) startResponse() error {
	r := t.request
	header := &r.exchange.Response.Header
	r.setHeader("Content-Type", "application/x-tar")
	r.setHeader("Cache-Control", "private, no-store")
	// nginx would otherwise spool the stream to its disk.
	r.setHeader("X-Accel-Buffering", "no")
	if !t.isChunked() || r.server.isShuttingDown.Load() || r.exchange.Request.ConnectionClose() || r.connection.hasUnreadBody.Load() {
		header.SetConnectionClose()
	}
	if t.isChunked() {
		header.SetContentLength(chunkedLength)
	} else if err := t.setResetOnClose(true); err != nil {
		return err
	}
	t.output = header.AppendBytes(t.output)
	r.connection.hasStreamed = true
	return nil
}

func (t *tarResponse) setResetOnClose(isEnabled bool) error {
	var linger syscall.Linger
	if isEnabled {
		linger.Onoff = 1
	}
	var optionError error
	err := t.request.connection.socket.Control(func(descriptor uintptr) {
		optionError = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &linger)
	})
	return errors.Join(err, optionError)
}

// abort closes the socket if the response has started. It sends no TLS close_notify, which would mean completion.
func (t *tarResponse) abort(cause error) {
	r, socket := t.request, &t.request.connection.socket
	if !r.connection.hasStreamed {
		return
	}
	r.server.config.Logger.Info("archive read ended early", "bucket", r.bucket, "code", convertError(cause).Code)
	r.exchange.SetConnectionClose()
	r.connection.waitCount.Add(1)
	defer r.connection.waitCount.Add(-1)
	// A reset discards unsent bytes, which would move the end to an arbitrary offset.
	for deadline := time.Now().Add(r.server.config.Timeout); !t.isChunked() && time.Now().Before(deadline); time.Sleep(drainPollInterval) {
		state := socketClosed
		_ = socket.Control(func(descriptor uintptr) { state = getSocketState(int(descriptor)) }) // Fails only after Close.
		if state != socketUnacknowledged {
			break
		}
	}
	_ = socket.Close() // An eviction may have closed it.
}
