package s3

import (
	"fmt"
	"testing"

	"github.com/valyala/fasthttp"

	"stripeseal/client"
	"stripeseal/internal/gateway/sigv4"
)

func TestOnlyAWrongClockIsCorrected(t *testing.T) {
	for err, expectedAge := range map[error]string{client.ErrNotFound: "0", fmt.Errorf("signed: %w", sigv4.ErrClockSkew): ""} {
		var exchange fasthttp.RequestCtx
		preventClockCorrection(&exchange)
		writeError(&exchange, err)
		if age := string(exchange.Response.Header.Peek(ageHeader)); age != expectedAge {
			t.Errorf("the response to %v has the Age %q, expected %q", err, age, expectedAge)
		}
	}
}
