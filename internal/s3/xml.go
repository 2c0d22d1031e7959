package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"
)

func writeXML(exchange *fasthttp.RequestCtx, document any) error {
	body := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(body).Encode(document); err != nil {
		return err
	}
	setXMLBody(exchange, body.Bytes())
	return nil
}

func setXMLBody(exchange *fasthttp.RequestCtx, body []byte) {
	exchange.SetContentType("application/xml")
	exchange.Response.SetBodyRaw(body)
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

func newKeyText(key string) keyText { return keyText{string(appendKeyText(nil, key))} }

func appendKeyText(buffer []byte, key string) []byte {
	for _, character := range key {
		switch {
		case character == '&':
			buffer = append(buffer, "&amp;"...)
		case character == '<':
			buffer = append(buffer, "&lt;"...)
		case character == '>':
			buffer = append(buffer, "&gt;"...)
		case character < ' ':
			buffer = fmt.Appendf(buffer, "&#x%x;", character)
		default:
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	return buffer
}

func formatXMLTime(value time.Time) string { return string(appendXMLTime(nil, value)) }

// appendXMLTime truncates to seconds, so that listings agree with the Last-Modified header.
func appendXMLTime(buffer []byte, value time.Time) []byte {
	buffer = value.UTC().AppendFormat(buffer, time.RFC3339)
	return append(buffer[:len(buffer)-len("Z")], ".000Z"...)
}

// owner is the owner of every bucket and tile; there are no accounts.
type owner struct {
	ID          string
	DisplayName string
}

const ownerName = "stripeseal"

var clusterOwner = &owner{ID: ownerName, DisplayName: ownerName}
