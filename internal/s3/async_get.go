package s3

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/client"
	"stripeseal/internal/rawsocket"
)

// While the HTTP server waits for a connection's next request, the connection answers GetObject
// requests itself. No goroutine waits for the tile: the one that receives it from the shard's leader
// sends the response. The steps are those of handleRequest. See journal/async-get.md.

// exchangeScratch is the memory for one step of a request. All connections share a few, which
// therefore stay in the processor's cache.
type exchangeScratch struct {
	exchange fasthttp.RequestCtx
	uri      fasthttp.URI
	source   bytes.Reader
	reader   *bufio.Reader
	writer   *bufio.Writer
}

var exchangeScratches = sync.Pool{New: func() any {
	return &exchangeScratch{reader: bufio.NewReaderSize(nil, maxHeaderSize), writer: bufio.NewWriterSize(nil, writeBufferSize)}
}}

func (s *exchangeScratch) release() {
	s.exchange.Response.Reset()
	s.source.Reset(nil)
	s.writer.Reset(nil)
	exchangeScratches.Put(s)
}

// parseGet reports whether input is exactly one GET that has no body and keeps its connection.
func (s *exchangeScratch) parseGet(input []byte) bool {
	s.source.Reset(input)
	s.reader.Reset(&s.source)
	header := &s.exchange.Request.Header
	return header.Read(s.reader) == nil && s.reader.Buffered()+s.source.Len() == 0 &&
		header.IsHTTP11() && !header.ConnectionClose() && !hasBody(header) && s.uri.Parse(header.Host(), header.RequestURI()) == nil
}

// Read returns only bytes that the HTTP server must handle.
func (c *connection) Read(buffer []byte) (size int, err error) {
	c.waitCount.Add(1)
	defer c.waitCount.Add(-1)
	if !c.isIdle {
		return c.readRequest(buffer)
	}
	watchError := c.socket.Watch(func() bool {
		for {
			if size, err = c.Conn.Read(buffer); errors.Is(err, rawsocket.ErrDrained) {
				if err = nil; size == 0 {
					return false
				}
			}
			if err != nil || c.waitForResponse() != nil || !c.startGet(buffer[:size]) {
				return true
			}
		}
	})
	if c.waitForResponse() != nil {
		return 0, io.EOF
	}
	if watchError != nil {
		return 0, watchError
	}
	return size, err
}

// readRequest ends a connection that has sent nothing without an error response. A pooled
// connection would take that for the response to its first request.
func (c *connection) readRequest(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.hasInput = c.hasInput || size > 0
	if err != nil && !c.hasInput {
		return 0, io.EOF
	}
	return size, err
}

// waitForResponse returns once the response to the last startGet has been sent or has failed.
func (c *connection) waitForResponse() error {
	c.responseMutex.Lock()
	defer c.responseMutex.Unlock()
	return c.responseError
}

// startGet reports whether it has taken input, which is the start of a request.
func (c *connection) startGet(input []byte) bool {
	r := &c.request
	if !bytes.HasPrefix(input, []byte(http.MethodGet+" ")) || r.server.isShuttingDown.Load() || !r.server.attached.IsSet() {
		return false
	}
	scratch := exchangeScratches.Get().(*exchangeScratch)
	defer scratch.release()
	if !scratch.parseGet(input) || r.runStep(&scratch.exchange, (*request).parse) != nil ||
		r.key == "" || r.isExtraPath() || r.Headers.Has("expect") || r.getReadConditions().isRevalidation() {
		return false
	}
	c.responseMutex.Lock()
	c.waitCount.Add(-1) // This cancels the count of Read until endResponse.
	err := r.runStep(&scratch.exchange, (*request).admit)
	if err == nil && r.operation.subresource != "" {
		c.endResponse(nil)
		return false
	}
	c.socket.stopBlocking()
	_ = c.SetReadDeadline(time.Now().Add(idleTimeout)) // The next read reports a closed socket.
	if err != nil {
		c.finishGet(&client.Result{Err: err})
	} else {
		r.server.store.StartGetFor(c.readOrigin.AccessKey, r.bucket, r.key, c.handleTile)
	}
	return true
}

// finishGet sends the response without blocking.
func (c *connection) finishGet(result *client.Result) {
	if errors.Is(result.Err, client.ErrLargeObject) {
		go c.finishLargeGet()
		return
	}
	c.sendResponse(func(r *request) error {
		if result.Err != nil {
			return result.Err
		}
		return r.setTileResponse(result.Data, &result.Info)
	})
}

// finishLargeGet streams the response with blocking writes, which report any failure of the socket.
func (c *connection) finishLargeGet() {
	_ = c.SetWriteDeadline(time.Now().Add(c.request.server.config.Timeout))
	_ = c.socket.sendQueued(c.socket.takeQueued())
	c.sendResponse((*request).getLargeObject)
}

// sendResponse runs step, and sends its response unless step has streamed it.
func (c *connection) sendResponse(step func(*request) error) {
	scratch := exchangeScratches.Get().(*exchangeScratch)
	defer scratch.release()
	r, response := &c.request, &scratch.exchange.Response
	response.Header.DisableNormalizing()
	response.Header.SetNoDefaultContentType(true)
	r.recordOutcome(r.runStep(&scratch.exchange, func(r *request) error {
		r.applyCORS(r.Method, "")
		return step(r)
	}))
	if c.hasStreamed {
		c.hasStreamed = false
		c.endResponse(nil)
		return
	}
	if r.server.isShuttingDown.Load() {
		response.SetConnectionClose()
	}
	scratch.writer.Reset(&c.callerStream)
	err := errors.Join(response.Write(scratch.writer), scratch.writer.Flush())
	queued := c.socket.takeQueued()
	if queued == nil && err == nil {
		c.endResponse(nil)
		return
	}
	go c.finishSlowResponse(queued, err)
}

func (c *connection) finishSlowResponse(queued []byte, err error) {
	c.markActive()
	c.waitCount.Add(1)
	err = errors.Join(err, c.SetWriteDeadline(time.Now().Add(c.request.server.config.Timeout)), c.socket.sendQueued(queued))
	c.waitCount.Add(-1)
	c.endResponse(err)
	if err != nil {
		_ = c.socket.Close() // This ends Read.
	}
}

func (c *connection) endResponse(err error) {
	c.releaseMemory()
	c.waitCount.Add(1)
	c.responseError = err
	c.responseMutex.Unlock()
}
