package s3

import (
	"encoding/xml"
	"fmt"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
)

func writeXML(exchange *fasthttp.RequestCtx, document any) error {
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	exchange.SetContentType("application/xml")
	exchange.Response.SetBodyRaw(append([]byte(xml.Header), body...))
	return nil
}

func parseXML(body []byte, document any) error {
	if err := xml.Unmarshal(body, document); err != nil {
		return newMalformedXML("%v", err)
	}
	return nil
}

func newMalformedXML(format string, arguments ...any) error {
	return newBadRequest("MalformedXML", format, arguments...)
}

// readXML reads the verified request body into document.
func (r *request) readXML(document any) error {
	body, err := r.readBody()
	if err != nil {
		return err
	}
	return parseXML(body, document)
}

// unknownElements collects the child elements that a document type does not declare.
type unknownElements []struct{ XMLName xml.Name }

// check returns a 501 error if there is an unknown element.
func (u unknownElements) check() error {
	if len(u) > 0 {
		return newNotImplemented("the element %s", u[0].XMLName.Local)
	}
	return nil
}

// keyText is an element that holds a key. Unlike encoding/xml, which replaces the characters that
// XML 1.0 forbids, it writes them as character references, as S3 does.
type keyText struct {
	Escaped string `xml:",innerxml"`
}

func newKeyText(key string) keyText {
	var escaped strings.Builder
	escaped.Grow(len(key))
	for _, character := range key {
		switch {
		case character == '&':
			escaped.WriteString("&amp;")
		case character == '<':
			escaped.WriteString("&lt;")
		case character == '>':
			escaped.WriteString("&gt;")
		case character < ' ':
			fmt.Fprintf(&escaped, "&#x%x;", character)
		default:
			escaped.WriteRune(character)
		}
	}
	return keyText{escaped.String()}
}

// formatXMLTime truncates to seconds, so that listings agree with the Last-Modified header.
func formatXMLTime(value time.Time) string {
	return value.UTC().Truncate(time.Second).Format("2006-01-02T15:04:05.000Z")
}

// owner is the owner of every bucket and tile; there are no accounts.
type owner struct {
	ID          string
	DisplayName string
}

var clusterOwner = &owner{ID: "stripeseal", DisplayName: "stripeseal"}
