package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"
)

const (
	// maxXMLElementCount allows 10 elements for each part of the largest multipart upload.
	maxXMLElementCount = 100_000
	// The decoder needs this much memory for each byte, element and attribute of a document.
	xmlByteMemory, xmlElementMemory, xmlAttributeMemory = 4, 256, 128
)

func writeXML(exchange *fasthttp.RequestCtx, document any) error {
	body := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(body).Encode(document); err != nil {
		return err
	}
	setXMLBody(exchange, body.Bytes())
	return nil
}

// setXMLBody replaces the numeric references of encoding/xml by the entities that S3 sends. The AWS Common Runtime
// decodes only those.
func setXMLBody(exchange *fasthttp.RequestCtx, body []byte) {
	if bytes.Contains(body, []byte("&#3")) {
		body = bytes.ReplaceAll(body, []byte("&#34;"), []byte("&quot;"))
		body = bytes.ReplaceAll(body, []byte("&#39;"), []byte("&apos;"))
	}
	exchange.SetContentType("application/xml")
	exchange.Response.SetBodyRaw(body)
}

// writeListing is writeXML for a large response, which is held until the caller has received it.
func (r *request) writeListing(document any) error {
	if err := writeXML(r.exchange, document); err != nil {
		return err
	}
	return r.connection.reserveTileMemory(int64(cap(r.exchange.Response.Body())))
}

// elementLimiter is an xml.TokenReader that fails after maxXMLElementCount elements.
type elementLimiter struct {
	decoder      *xml.Decoder
	elementCount int
}

func (l *elementLimiter) Token() (xml.Token, error) {
	token, err := l.decoder.RawToken()
	if _, isElement := token.(xml.StartElement); isElement {
		if l.elementCount++; l.elementCount > maxXMLElementCount {
			return nil, fmt.Errorf("the document has more than %d elements", maxXMLElementCount)
		}
	}
	return token, err
}

func parseXML(body []byte, document any) error {
	if err := xml.NewTokenDecoder(&elementLimiter{decoder: xml.NewDecoder(bytes.NewReader(body))}).Decode(document); err != nil {
		return newMalformedXML("%v", err)
	}
	return nil
}

func newMalformedXML(format string, arguments ...any) error {
	return newBadRequest("MalformedXML", format, arguments...)
}

// readXMLBody is readBody, and reserves the work memory for decoding the body.
func (r *request) readXMLBody() ([]byte, error) {
	body, err := r.readBody()
	if err != nil {
		return nil, err
	}
	// Two unsigned configurations of a bucket can have equal headers.
	if r.Method == http.MethodPut && r.body.md5 != nil {
		r.identifyContent(r.body.md5)
	}
	elementCount := min(bytes.Count(body, []byte("<")), maxXMLElementCount)
	attributeCount := min(bytes.Count(body, []byte("=")), len(body)/len(`a=""`))
	return body, r.connection.reserveWorkMemory(len(body)*xmlByteMemory+elementCount*xmlElementMemory+attributeCount*xmlAttributeMemory, reserveTimeout)
}

// readXML reads the verified request body into document.
func (r *request) readXML(document any) error {
	body, err := r.readXMLBody()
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
