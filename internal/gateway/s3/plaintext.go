package s3

import (
	"crypto/tls"
	"errors"
	"fmt"
)

const plaintextErrorBody = `<Error><Code>InvalidRequest</Code><Message>this port requires TLS; use an https:// endpoint</Message></Error>`

// refusePlaintext answers with 400 if readErr shows that a caller has sent HTTP in place of a TLS handshake.
// Clients would retry a closed connection, and report no cause.
func refusePlaintext(readErr error) {
	// An HTTP method starts with a capital letter, and no type of a TLS record is one.
	if failure, isHeader := errors.AsType[tls.RecordHeaderError](readErr); isHeader && failure.Conn != nil && 'A' <= failure.RecordHeader[0] && failure.RecordHeader[0] <= 'Z' {
		// The socket's send buffer is empty, so the write does not block.
		_, _ = fmt.Fprintf(failure.Conn, "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Type: application/xml\r\nContent-Length: %d\r\n\r\n%s",
			len(plaintextErrorBody), plaintextErrorBody)
	}
}
