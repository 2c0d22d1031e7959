package s3

import (
	"bytes"

	"github.com/valyala/fasthttp"
)

// maxSingleBodySize is the limit of S3 for one request. Only a tar upload may exceed it.
const maxSingleBodySize = 5 << 30

// refuseOversizedEarly sends a request that will be refused for its size through handleExpect. The
// HTTP server calls the ordinary handler only after the first byte of the body, which may never come.
func refuseOversizedEarly(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	if header.ContentLength() > maxSingleBodySize && (header.IsPut() || header.IsPost()) && !bytes.Contains(header.RequestURI(), []byte(extractParameter+"=")) {
		header.Set("Expect", "100-continue")
	}
	return fasthttp.RequestConfig{}
}
