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
	// maxChunkSize limits the copy of a chunk. A chunk of maxTLSChunkSize, with a member's headers, fits one TLS record.
	maxChunkSize    = 128 << 10
	maxTLSChunkSize = 12 << 10
	// chunkHeaderFormat has a fixed width, so that it can be filled in after the content.
	chunkHeaderFormat = "%06x\r\n"
	lastChunk         = "0\r\n\r\n"
)

// tarResponse sends a tar stream of unknown length, so that no early end looks complete.
//
// Most readers accept a tar that ends between members or inside a header, and some ignore HTTP errors. Every
// write therefore ends inside content, or after the first block of a PAX header. It is one chunk, and small
// enough for the kernel to take whole, so that the stream also ends there if the process is killed.
// With HTTP/1.0, where a FIN means completion, the socket is set to reset until the end, even if the
// process is killed. See journal/decisions/batch-reads.md.
type tarResponse struct {
	request *request
	// withheld is the last member without its first block, and withheldExtent has its offsets.
	withheld       []byte
	withheldExtent memberExtent
	// output is the next write. Its chunk's header is at chunkStart, and is followed by content from contentStart.
	output                   []byte
	chunkStart, contentStart int
	// maxOutputSize is the size at which output is sent.
	maxOutputSize int
	// sentSize is the bytes written since the last renewal of the deadline.
	sentSize int
	// gzip is nil for a plain tar.
	gzip *gzipEncoder
}

func (t *tarResponse) isChunked() bool { return t.request.exchange.Request.Header.IsHTTP11() }

// sendMembers sends members of buffer, but withholds the last one after its first block.
func (t *tarResponse) sendMembers(buffer []byte, members []memberExtent) error {
	if len(members) == 0 {
		return nil
	}
	return t.sendAfterWithheld(func() error {
		for _, member := range members[:len(members)-1] {
			t.output = append(t.output, buffer[member.start:][:tarBlockSize]...)
			member.start += tarBlockSize
			if err := t.appendRemainder(buffer, member); err != nil {
				return err
			}
		}
		last := members[len(members)-1]
		offset := last.start + tarBlockSize
		t.output, t.withheld = append(t.output, buffer[last.start:offset]...), append(t.withheld[:0], buffer[offset:last.end]...)
		t.withheldExtent = memberExtent{contentStart: last.contentStart - offset, contentEnd: last.contentEnd - offset}
		return t.sendChunk("")
	})
}

// Write sends content of the last member, and withholds its final byte.
func (t *tarResponse) Write(content []byte) (int, error) {
	if len(content) == 0 {
		return 0, nil
	}
	return len(content), t.sendAfterWithheld(func() error {
		if err := t.appendContent(content[:len(content)-1]); err != nil {
			return err
		}
		t.withheld, t.withheldExtent = append(t.withheld[:0], content[len(content)-1]), memberExtent{contentEnd: 1}
		return t.sendChunk("")
	})
}

// padMember follows the last Write of a member of size bytes.
func (t *tarResponse) padMember(size int) {
	t.withheld = append(t.withheld, make([]byte, getPaddingSize(size))...)
}

// finish sends the end marker.
func (t *tarResponse) finish() error {
	err := t.sendAfterWithheld(func() error {
		t.output = append(t.output, make([]byte, 2*tarBlockSize)...)
		return t.sendChunk(lastChunk)
	})
	if err != nil || t.isChunked() {
		return err
	}
	return t.setResetOnClose(false)
}

// sendAfterWithheld continues the stream with the withheld bytes, and then calls send, which must end with sendChunk.
func (t *tarResponse) sendAfterWithheld(send func() error) error {
	connection := t.request.connection
	t.renewDeadline()
	connection.waitCount.Add(1)
	defer connection.waitCount.Add(-1)
	if !connection.hasStreamed {
		if err := t.startResponse(); err != nil {
			return err
		}
	}
	if err := t.startChunk(); err != nil {
		return err
	}
	t.withheldExtent.end = len(t.withheld)
	if err := t.appendRemainder(t.withheld, t.withheldExtent); err != nil {
		return err
	}
	return send()
}

// appendRemainder appends the rest of a member. A write must be allowed to end at member.start.
func (t *tarResponse) appendRemainder(buffer []byte, member memberExtent) error {
	if len(t.output) >= t.maxOutputSize {
		if err := t.advanceChunk(); err != nil {
			return err
		}
	}
	t.output = append(t.output, buffer[member.start:member.contentStart]...)
	err := t.appendContent(buffer[member.contentStart:member.contentEnd])
	t.output = append(t.output, buffer[member.contentEnd:member.end]...)
	return err
}

// appendContent may end a write before any byte of content.
func (t *tarResponse) appendContent(content []byte) error {
	for {
		size := min(len(content), max(t.maxOutputSize-len(t.output), 0))
		if t.output, content = append(t.output, content[:size]...), content[size:]; len(content) == 0 {
			return nil
		}
		if err := t.advanceChunk(); err != nil {
			return err
		}
	}
}

func (t *tarResponse) advanceChunk() error {
	if err := t.sendChunk(""); err != nil {
		return err
	}
	return t.startChunk()
}

func (t *tarResponse) startChunk() error {
	space, err := t.request.connection.socket.WaitForSendSpace()
	if err != nil {
		return fmt.Errorf("send the response: %w", err)
	}
	if t.request.server.config.TLS != nil {
		space = min(space, maxTLSChunkSize)
	}
	t.chunkStart, t.maxOutputSize = len(t.output), min(max(space, tarBlockSize), maxChunkSize)
	t.appendFraming(chunkHeaderFormat, 0)
	t.contentStart = len(t.output)
	return nil
}

// sendChunk writes output, and trailer if the body is chunked.
func (t *tarResponse) sendChunk(trailer string) error {
	if t.gzip != nil {
		encoded := t.gzip.encodePart(t.output[t.contentStart:], trailer == lastChunk)
		t.output = append(t.output[:t.contentStart], encoded...)
	}
	chunk, contentSize := t.output, len(t.output)-t.contentStart
	// An empty chunk would end the body.
	if t.output = t.output[:t.chunkStart]; contentSize > 0 {
		t.appendFraming(chunkHeaderFormat, contentSize)
		t.output = chunk
		t.appendFraming("\r\n%s", trailer)
	}
	size, err := t.request.connection.callerStream.Write(t.output)
	if err != nil {
		return fmt.Errorf("send the response: %w", err)
	}
	if t.output, t.sentSize = t.output[:0], t.sentSize+size; t.sentSize >= maxWriteSize {
		t.renewDeadline()
	}
	return nil
}

func (t *tarResponse) renewDeadline() {
	t.sentSize = 0
	t.request.connection.markActive()
	_ = t.request.connection.socket.SetWriteDeadline(time.Now().Add(t.request.server.config.Timeout)) // The write reports a closed socket.
}

func (t *tarResponse) appendFraming(format string, arguments ...any) {
	if t.isChunked() {
		t.output = fmt.Appendf(t.output, format, arguments...)
	}
}

func (t *tarResponse) startResponse() error {
	r := t.request
	if err := r.connection.socket.RemoveUnsentLimit(); err != nil {
		return fmt.Errorf("configure the socket: %w", err)
	}
	header := &r.exchange.Response.Header
	contentType := "application/x-tar"
	if r.Query.Get(archiveParameter) == gzipFormat {
		contentType, t.gzip = "application/gzip", newGzipEncoder()
	}
	r.setHeader("Content-Type", contentType)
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
