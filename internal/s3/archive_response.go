package s3

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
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
	// prefix is the header or the chunk framing that precedes the next content.
	prefix []byte
}

func (t *tarResponse) isChunked() bool { return t.request.exchange.Request.Header.IsHTTP11() }

func (t *tarResponse) sendMembers(members *memberBuffer) error {
	if members.Len() == 0 {
		return nil
	}
	sentSize := members.lastOffset + tarBlockSize
	err := t.sendContent(members.Bytes()[:sentSize], "\r\n")
	t.withheld = append(t.withheld[:0], members.Bytes()[sentSize:]...)
	return err
}

// finish sends the end marker.
func (t *tarResponse) finish() error {
	t.withheld = append(t.withheld, make([]byte, 2*tarBlockSize)...)
	if err := t.sendContent(nil, "\r\n0\r\n\r\n"); err != nil || t.isChunked() {
		return err
	}
	return t.setResetOnClose(false)
}

// sendContent sends withheld and content as one chunk.
func (t *tarResponse) sendContent(content []byte, chunkSuffix string) error {
	t.prefix = t.prefix[:0]
	if !t.request.connection.hasStreamed {
		if err := t.startResponse(); err != nil {
			return err
		}
	}
	if t.isChunked() {
		t.prefix = append(strconv.AppendInt(t.prefix, int64(len(t.withheld)+len(content)), 16), "\r\n"...)
	} else {
		chunkSuffix = ""
	}
	t.prefix = append(t.prefix, t.withheld...)
	for _, part := range [...][]byte{t.prefix, content, []byte(chunkSuffix)} {
		if err := t.sendBytes(part); err != nil {
			return fmt.Errorf("send the archive: %w", err)
		}
	}
	return nil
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
	t.prefix = header.AppendBytes(t.prefix)
	r.connection.hasStreamed = true
	return nil
}

func (t *tarResponse) sendBytes(data []byte) error {
	current := t.request.connection
	current.markActive()
	current.waitCount.Add(1)
	defer current.waitCount.Add(-1)
	for part := range slices.Chunk(data, maxWriteSize) {
		if err := current.SetWriteDeadline(time.Now().Add(t.request.server.config.Timeout)); err != nil {
			return err
		}
		if _, err := current.callerStream.Write(part); err != nil {
			return err
		}
	}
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
