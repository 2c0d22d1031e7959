package s3

import "github.com/valyala/fasthttp"

const ageHeader = "Age"

// preventClockCorrection keeps an AWS SDK from setting its signing clock by the response's Date, which is up to
// 2 s behind. Its writes would then look delayed, and be refused. An SDK ignores the Date of a response that has an Age.
func preventClockCorrection(exchange *fasthttp.RequestCtx) {
	exchange.Response.Header.SetCanonical([]byte(ageHeader), []byte("0"))
}
