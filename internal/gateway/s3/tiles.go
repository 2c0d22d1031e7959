package s3

import (
	"fmt"
	"net/http"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
)

// setTileResponse makes the response refer to data. If a GET has no data, it streams the content.
func (r *request) setTileResponse(data []byte, info *client.Info) error {
	switch r.getReadConditions().evaluate(info) {
	case http.StatusPreconditionFailed:
		return errPreconditionFailed
	case http.StatusNotModified:
		r.setCacheHeaders(info)
		r.exchange.SetStatusCode(http.StatusNotModified)
		return nil
	}
	if err := r.connection.reserveTileMemory(int64(len(data))); err != nil {
		return err
	}

	start, end, status, err := r.selectRange(info)
	if err != nil {
		return err
	}
	var content *client.RangeReader
	if r.Method == http.MethodGet && len(data) < info.Size {
		var err error
		if content, err = r.openRange(r.bucket, info, start, end, 0); err != nil {
			return err
		}
		defer content.Close()
	}
	switch {
	case status == http.StatusPartialContent && start == end: // No Content-Range describes an empty last part.
	case status == http.StatusPartialContent:
		r.exchange.Response.Header.SetContentRange(start, end-1, info.Size)
	case r.Headers.Get("x-amz-checksum-mode") == "ENABLED":
		r.setChecksumHeaders(&info.Attributes)
	}
	r.exchange.SetStatusCode(status)
	r.setHeader("Accept-Ranges", "bytes")
	r.setCacheHeaders(info)
	r.setAttributeHeaders(&info.Attributes)
	r.setExpirationHeader(info.ModifiedAt)
	switch {
	case r.Method == http.MethodHead:
		r.exchange.Response.Header.SetContentLength(end - start)
	case content != nil:
		return r.sendContent(content, end-start)
	default:
		r.exchange.Response.SetBodyRaw(data[start:end])
	}
	return nil
}

// selectRange returns the bytes that the response has, and its status.
func (r *request) selectRange(info *client.Info) (start, end, status int, err error) {
	if r.Query.Has(partNumberParameter) {
		return r.selectPart(info)
	}
	rangeHeader := r.Headers.Get("range")
	if ifRange := r.Headers.Get("if-range"); ifRange != "" && !matchesIfRange(ifRange, info) {
		rangeHeader = ""
	}
	start, end, status = parseRange(rangeHeader, info.Size)
	if status == http.StatusRequestedRangeNotSatisfiable {
		r.setHeader("Content-Range", fmt.Sprintf("bytes */%d", info.Size))
		return 0, 0, 0, newError(status, "InvalidRange", "the range selects none of the %d bytes", info.Size)
	}
	return start, end, status, nil
}

func (r *request) getTileLimit() int64 { return int64(r.server.store.GetMaxTileSize()) }

// putTile serves PutObject and CopyObject.
func (r *request) putTile() (err error) {
	defer func() { r.discardRefusedBody(err) }()
	tile := client.Tile{Key: r.key}
	if tile.Condition, err = r.parseWriteCondition(); err != nil {
		return err
	}
	if err = r.parseMarkerOptions(&tile); err != nil {
		return err
	}
	if tile.Attributes, err = r.parseAttributes(); err != nil {
		return err
	}
	if source, isCopy := r.Headers.Lookup("x-amz-copy-source"); isCopy {
		return r.copyTile(source, tile)
	}
	if err = r.checkContentLength(); err != nil {
		return err
	}
	if r.mayExceedTile() {
		return r.putLargeObject(tile)
	}
	if tile.Data, err = r.readBody(); err != nil {
		return err
	}
	tile.MD5 = r.body.md5
	r.identifyContent(tile.MD5)
	if r.body.algorithm != nil {
		tile.Attributes.ChecksumAlgorithm, tile.Attributes.Checksum = r.body.algorithm.name, r.body.checksum
	}
	limited := r.enterLimiter(&r.server.puts)
	defer func() { limited.leaveLimiter(sched.Real{}.Now(), err) }()
	info, err := r.server.store.Put(r.connection.ctx, r.bucket, tile)
	if err != nil {
		return err
	}
	r.setExpirationHeader(info.ModifiedAt)
	r.setETag(tile.MD5, 0)
	r.setChecksumHeaders(&tile.Attributes)
	return nil
}
