package s3

import (
	"bufio"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
)

// No goroutine waits for the tile of a GetObject or a HeadObject. The handler starts the read and returns,
// and the goroutine that receives the leader's answer sends the response. See journal/decisions/one-read-path.md.

// deferredResponse is the state of a response that is sent after its handler has returned.
type deferredResponse struct {
	// isDeferred belongs to the HTTP server's goroutine. It is set from startRead until waitForDeferred.
	isDeferred bool
	// While unsent is not zero, the rest of the connection's state belongs to the read.
	unsent sync.WaitGroup
	// handleResult is finishRead, allocated once.
	handleResult func(*client.Result)
	isInfoOnly   bool
	limitedRead  limitedRequest
	// isLast means that the connection ends with the response.
	isLast   bool
	isHTTP11 bool
}

// responseScratch is the memory for one response. All connections share a few, which therefore stay in
// the processor's cache.
type responseScratch struct {
	exchange fasthttp.RequestCtx
	writer   *bufio.Writer
}

var responseScratches = sync.Pool{New: func() any { return &responseScratch{writer: bufio.NewWriterSize(nil, writeBufferSize)} }}

func (s *responseScratch) release() {
	s.exchange.Response.Reset()
	s.writer.Reset(nil)
	responseScratches.Put(s)
}

// startRead serves a prepared GetObject or HeadObject. A revalidation reads only the index at first.
func (c *connection) startRead(exchange *fasthttp.RequestCtx) {
	r := &c.request
	c.isHTTP11 = exchange.Request.Header.IsHTTP11()
	c.isLast = exchange.Request.ConnectionClose() || c.hasUnreadBody.Load()
	if c.isLast {
		exchange.SetConnectionClose()
	}
	c.isDeferred = true
	c.unsent.Add(1)
	c.waitCount.Add(-1) // This cancels the count of Read or waitForDeferred until endResponse.
	c.socket.stopBlocking()
	c.requestTile(r.Method == http.MethodHead || r.getReadConditions().isRevalidation())
}

func (c *connection) requestTile(isInfoOnly bool) {
	r := &c.request
	c.isInfoOnly, c.limitedRead = isInfoOnly, r.enterLimiter(&r.server.reads)
	c.startStoreRead()
}

// finishRead never blocks.
func (c *connection) finishRead(result *client.Result) {
	r := &c.request
	now, isAnswered := sched.Real{}.Now(), result.Err == nil || errors.Is(result.Err, client.ErrNotFound)
	c.limitedRead.leaveLimiter(now, result.Err)
	if isAnswered {
		r.server.readDelays.recordLatency(now - c.limitedRead.startedAt)
	}
	switch {
	case errors.Is(result.Err, client.ErrLargeObject), result.Info.IsLarge() && r.Query.Has(partNumberParameter):
		go c.finishLargeRead()
	case result.Err != nil:
		c.sendResponse(func(*request) error { return result.Err })
	case c.isInfoOnly && r.Method == http.MethodGet && r.getReadConditions().evaluate(&result.Info) == http.StatusOK:
		c.requestTile(false)
	default:
		c.sendResponse(func(r *request) error { return r.setTileResponse(result.Data, &result.Info) })
	}
}

// finishLargeRead streams the response with blocking writes, which report any failure of the socket.
func (c *connection) finishLargeRead() {
	_ = c.sendQueued(c.socket.takeQueued())
	c.sendResponse((*request).getLargeObject)
}

// sendResponse runs step, and sends its response unless step has streamed it.
func (c *connection) sendResponse(step func(*request) error) {
	scratch := responseScratches.Get().(*responseScratch)
	defer scratch.release()
	r, response := &c.request, &scratch.exchange.Response
	scratch.exchange.Request.Header.SetMethod(r.Method)
	response.SkipBody = r.Method == http.MethodHead
	response.Header.DisableNormalizing()
	response.Header.SetNoDefaultContentType(true)
	r.recordOutcome(r.runStep(&scratch.exchange, func(r *request) error {
		r.applyCORS(r.Method, "")
		_ = r.setLeaderHint()
		return step(r)
	}))
	if c.hasStreamed {
		c.endResponse(nil)
		return
	}
	c.setConnectionHeader(&response.Header)
	scratch.writer.Reset(&c.callerStream)
	err := errors.Join(response.Write(scratch.writer), scratch.writer.Flush())
	queued := c.socket.takeQueued()
	if queued == nil && err == nil {
		c.endResponse(nil)
		return
	}
	go func() { c.endResponse(errors.Join(err, c.sendQueued(queued))) }()
}

func (c *connection) setConnectionHeader(header *fasthttp.ResponseHeader) {
	if c.isLast || c.request.server.isShuttingDown.Load() {
		header.SetConnectionClose()
	} else if !c.isHTTP11 {
		header.Set("Connection", "keep-alive")
	}
}

// sendQueued blocks until the caller has taken the bytes that its socket could not.
func (c *connection) sendQueued(queued []byte) error {
	c.markActive()
	c.waitCount.Add(1)
	defer c.waitCount.Add(-1)
	return errors.Join(c.socket.SetWriteDeadline(time.Now().Add(c.request.server.config.Timeout)), c.socket.sendQueued(queued))
}

// endResponse returns the connection to the HTTP server. It blocks only after an error.
func (c *connection) endResponse(err error) {
	c.releaseMemory()
	if err != nil {
		_ = c.socket.Close() // This ends Read. An eviction may have closed the socket.
	}
	_ = c.socket.SetWriteDeadline(time.Time{}) // The next read reports a closed socket.
	c.markActive()
	c.waitCount.Add(1)
	c.unsent.Done()
}

// waitForDeferred returns once the response of startRead, if there is one, has been sent or has failed.
func (c *connection) waitForDeferred() {
	c.waitCount.Add(1)
	defer c.waitCount.Add(-1)
	c.unsent.Wait()
	c.isDeferred = false
}
