package s3

import (
	"archive/tar"
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/gateway/sigv4"
)

// digitsETag is the ETag of "0123456789".
const digitsETag = `"781e5e245d69b566979b86e28d23f2c7"`

func TestRangesAndReadConditions(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "0123456789")
	past, future := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat), time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	for _, test := range []struct {
		outcome, body string
		headers       []string
	}{
		{"206", "234", []string{"range: bytes=2-4", "if-match: " + digitsETag}},
		{"206", "789", []string{"range: bytes=-3"}},
		{"206", "89", []string{"range: bytes=8-"}},
		{"206", "0123456789", []string{"range: bytes=0-52428799"}},
		{"200", "0123456789", []string{"range: bytes=4-2"}},
		{"200", "0123456789", []string{"range: bytes=2-4", `if-range: "other"`}},
		{"416 InvalidRange", "", []string{"range: bytes=10-"}},
		{"412 PreconditionFailed", "", []string{`if-match: "other"`}},
		{"412 PreconditionFailed", "", []string{"if-unmodified-since: " + past}},
		{"200", "0123456789", []string{"if-match: *", "if-unmodified-since: " + past}},
		{"304", "", []string{`if-none-match: "other", W/` + digitsETag}},
		{"304", "", []string{"if-modified-since: " + future}},
		{"200", "0123456789", []string{`if-none-match: "other"`, "if-modified-since: " + future}},
	} {
		if response := gateway.checkRequest(test.outcome, adminKey, "GET", "/tiles/k?v=1", "", test.headers...); test.body != "" {
			checkEqual(t, fmt.Sprint("body of ", test.headers), response.body, test.body)
		}
	}
	header := gateway.checkRequest("206", adminKey, "HEAD", "/tiles/k", "", "range: bytes=2-4").header
	checkEqual(t, "headers of HEAD", header.Get("Content-Length")+" "+header.Get("Content-Range"), "3 bytes 2-4/10")
}

func TestWriteConditions(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "0123456789", "if-none-match: *")
	gateway.checkRequest("412 PreconditionFailed", adminKey, "PUT", "/tiles/k", "b", "if-none-match: *")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "c", "if-match: "+digitsETag)
	gateway.checkRequest("412 PreconditionFailed", adminKey, "PUT", "/tiles/k", "d", "if-match: "+digitsETag)
	gateway.checkRequest("412 PreconditionFailed", adminKey, "DELETE", "/tiles/k", "", "if-match: "+digitsETag)
	checkEqual(t, "content", gateway.checkRequest("200", adminKey, "GET", "/tiles/k", "").body, "c")
	gateway.checkRequest("204", adminKey, "DELETE", "/tiles/k", "")
	gateway.checkRequest("204", adminKey, "DELETE", "/tiles/k", "")
	gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/k", "")
}

func TestInvalidBodyStoresNothing(t *testing.T) {
	gateway := startGateway(t, Config{})
	chunked := []string{"x-amz-content-sha256: " + sigv4.StreamingUnsignedTrailer, "x-amz-decoded-content-length: 3", "x-amz-trailer: x-amz-checksum-crc32"}
	for _, test := range []struct {
		outcome, body string
		headers       []string
	}{
		{"400 BadDigest", "abc", []string{"content-md5: 1B2M2Y8AsgTpgAmY7PhCfg=="}},
		{"400 InvalidDigest", "abc", []string{"content-md5: abc"}},
		{"400 XAmzContentSHA256Mismatch", "abc", []string{"x-amz-content-sha256: " + sigv4.EmptyPayloadHash}},
		{"400 InvalidArgument", "abc", []string{"x-amz-content-sha256: STREAMING-OTHER"}},
		{"400 BadDigest", "abc", []string{"x-amz-checksum-crc64nvme: AAAAAAAAAAA="}},
		{"501 NotImplemented", "abc", []string{"x-amz-checksum-other: AAAA"}},
		{"400 BadDigest", "3\r\nabd\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n", chunked},
		{"400 MalformedTrailerError", "3\r\nabc\r\n0\r\n\r\n", chunked},
		{"400 IncompleteBody", "2\r\nab\r\n0\r\n\r\n", chunked},
		{"400 IncompleteBody", "3\r\nabc\r\n", chunked},
		{"403 SignatureDoesNotMatch", "3;chunk-signature=00\r\nabc\r\n", []string{"x-amz-content-sha256: " + sigv4.StreamingSigned, chunked[1]}},
		{"400 MetadataTooLarge", "abc", []string{"x-amz-meta-a: " + strings.Repeat("a", maxMetadataSize)}},
	} {
		gateway.checkRequest(test.outcome, adminKey, "PUT", "/tiles/k", test.body, test.headers...)
	}
	gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/k", "")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "3\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n", chunked...)
}

func TestUnsupportedFeatures(t *testing.T) {
	gateway := startGateway(t, Config{})
	for _, request := range []string{
		"PUT /tiles/k?tagging", "PUT /tiles/k?acl", "GET /tiles/k?acl",
		"GET /tiles/k?versionId=a", "DELETE /tiles/k?tagging", "DELETE /tiles?policy", "PUT /tiles?versioning", "GET /tiles?versions",
		"PUT /tiles/k?other=1", "POST /tiles", "PUT /tiles/k?x-amz-acl=public-read",
	} {
		method, target, _ := strings.Cut(request, " ")
		gateway.checkRequest("501 NotImplemented", adminKey, method, target, "")
	}
	for _, header := range []string{
		"x-amz-acl: public-read", "x-amz-tagging: a=b", "x-amz-server-side-encryption: AES256", "x-amz-object-lock-mode: COMPLIANCE",
		"x-amz-storage-class: GLACIER", "x-amz-write-offset-bytes: 1", "if-none-match: " + digitsETag, "content-range: bytes 0-0/2",
	} {
		gateway.checkRequest("501 NotImplemented", adminKey, "PUT", "/tiles/k", "", header)
	}
	gateway.checkRequest("501 NotImplemented", "", "POST", "/tiles", "", "content-type: multipart/form-data; boundary=a")
	gateway.checkRequest("501 NotImplemented", "", "PUT", "/tiles/k", "", "authorization: AWS admin:signature")
	checkEqual(t, "outcome without a length", gateway.sendText(gateway.formatHead(adminKey, "PUT", "/tiles/k")).outcome, "411 MissingContentLength")
	gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/k", "")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k?x-id=PutObject", "", "x-amz-acl: private", "x-amz-object-annotation-directive: COPY")
}

func TestStoreErrors(t *testing.T) {
	gateway := startGateway(t, Config{})
	for outcome, err := range map[string]error{
		"503 ServiceUnavailable": fmt.Errorf("%w: %w", client.ErrRefused, client.ErrUnavailable),
		"503 SlowDown":           fmt.Errorf("%w: %w", client.ErrRefused, client.ErrOverloaded),
		"500 InternalError":      fmt.Errorf("%w: %w", client.ErrUnknownOutcome, client.ErrRefused),
	} {
		gateway.store.setFailure(err)
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			gateway.checkRequest(outcome, adminKey, method, "/tiles/k", "")
		}
		gateway.checkRequest(outcome, adminKey, "GET", "/tiles", "")
	}
}

func TestCopy(t *testing.T) {
	gateway := startGateway(t, Config{})
	getDescription := func(target string) string {
		response := gateway.checkRequest("200", adminKey, "GET", target, "", "x-amz-checksum-mode: ENABLED")
		return fmt.Sprint([]string{response.body, response.header.Get("x-amz-meta-a"), response.header.Get("x-amz-checksum-crc32")})
	}
	const source = "x-amz-copy-source: tiles/a&b%2B%20c"
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a&b+%20c", "abc", "x-amz-meta-a: 1", "x-amz-checksum-crc32: NSRBwg==")
	gateway.checkRequest("412 PreconditionFailed", adminKey, "PUT", "/tiles/copy", "", source, "x-amz-copy-source-if-match: "+digitsETag)
	gateway.checkRequest("404 NoSuchKey", adminKey, "PUT", "/tiles/copy", "", source+"x")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/copy", "", source, "x-amz-meta-a: 2")
	checkEqual(t, "copy", getDescription("/tiles/copy"), "[abc 1 NSRBwg==]")

	gateway.checkRequest("400 InvalidRequest", adminKey, "PUT", "/tiles/a&b+%20c", "", source)
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/a&b+%20c", "", source, "x-amz-meta-a: 3", "x-amz-metadata-directive: REPLACE")
	checkEqual(t, "source", getDescription("/tiles/a&b+%20c"), "[abc 3 NSRBwg==]")
	putCount, _ := gateway.store.getCounts()
	checkEqual(t, "put count", putCount, 2)
}

func TestLifecycleDate(t *testing.T) {
	gateway := startGateway(t, Config{})
	const document = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Expiration><Date>%s</Date></Expiration></Rule></LifecycleConfiguration>"
	gateway.checkRequest("200", adminKey, "PUT", "/tiles?lifecycle", fmt.Sprintf(document, "2030-01-01T00:00:00.000Z"))
	// boto3 sends this for the date "20200101", which it reads as a Unix time.
	gateway.checkRequest("400 InvalidArgument", adminKey, "PUT", "/tiles?lifecycle", fmt.Sprintf(document, "1970-08-22T19:08:21Z"))
}

func TestLifecycleKeepsTheFormOfItsPrefix(t *testing.T) {
	gateway := startGateway(t, Config{})
	for _, prefix := range []string{"<Prefix>a/</Prefix>", "<Filter><Prefix>a/</Prefix></Filter>"} {
		rule := "<Rule><ID>a</ID>" + prefix + "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
		gateway.checkRequest("200", adminKey, "PUT", "/tiles?lifecycle", "<LifecycleConfiguration>"+rule+"</LifecycleConfiguration>")
		if body := gateway.checkRequest("200", adminKey, "GET", "/tiles?lifecycle", "").body; !strings.Contains(body, rule) {
			t.Errorf("the configuration is %s, expected the rule %s", body, rule)
		}
	}
}

func TestCORS(t *testing.T) {
	gateway := startGateway(t, Config{})
	const origin, document = "origin: https://viewer.example.com", `<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.com</AllowedOrigin>
		<AllowedMethod>GET</AllowedMethod><AllowedHeader>range</AllowedHeader></CORSRule></CORSConfiguration>`
	const get = "access-control-request-method: GET"
	gateway.checkRequest("403 AccessForbidden", "", "OPTIONS", "/tiles/k", "", origin, get)
	gateway.checkRequest("400 MalformedXML", adminKey, "PUT", "/tiles?cors", "<CORSConfiguration/>")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles?cors", document)
	checkEqual(t, "document", gateway.checkRequest("200", adminKey, "GET", "/tiles?cors", "").body, document)
	gateway.checkRequest("200", "", "OPTIONS", "/tiles/k", "", origin, get, "access-control-request-headers: Range")
	gateway.checkRequest("403 AccessForbidden", "", "OPTIONS", "/tiles/k", "", origin, get, "access-control-request-headers: range, other")
	gateway.checkRequest("403 AccessForbidden", "", "OPTIONS", "/tiles/k", "", origin+".org", get)
	getAllowedOrigin := func() string {
		return gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/k", "", origin).header.Get("Access-Control-Allow-Origin")
	}
	checkEqual(t, "allowed origin", getAllowedOrigin(), "https://viewer.example.com")
	gateway.checkRequest("204", adminKey, "DELETE", "/tiles?cors", "")
	checkEqual(t, "allowed origin after the delete", getAllowedOrigin(), "")
}

// buildArchive fills each file with the first byte of its name.
func buildArchive(t testing.TB, headers ...tar.Header) string {
	var buffer bytes.Buffer
	archive := tar.NewWriter(&buffer)
	for _, header := range headers {
		requireNoError(t, archive.WriteHeader(&header))
		_, err := archive.Write(bytes.Repeat([]byte{header.Name[0]}, int(header.Size)))
		requireNoError(t, err)
	}
	requireNoError(t, archive.Close())
	return buffer.String()
}

func TestArchiveUpload(t *testing.T) {
	gateway := startGateway(t, Config{})
	const target = "/tiles/own/?extract=tar"
	small := buildArchive(t, tar.Header{Name: "./", Typeflag: tar.TypeDir}, tar.Header{Name: "./a/0.jpeg", Size: 5}, tar.Header{Name: "a/0.jpeg", Size: 3})
	gateway.checkRequest("400 BadDigest", scopedKey, "PUT", target, small, "x-amz-checksum-crc32: AAAAAA==")
	gateway.checkRequest("400 InvalidArchive", scopedKey, "PUT", target, small[:1026])
	gateway.checkRequest("400 InvalidArchive", scopedKey, "PUT", target, buildArchive(t, tar.Header{Name: "../a"}))
	gateway.checkRequest("501 NotImplemented", scopedKey, "PUT", target, buildArchive(t, tar.Header{Name: "a", Typeflag: tar.TypeSymlink, Linkname: "b"}))
	gateway.checkRequest("400 EntityTooLarge", scopedKey, "PUT", target, buildArchive(t, tar.Header{Name: "a", Size: fakeMaxTileSize + 1}))
	gateway.checkRequest("403 AccessDenied", scopedKey, "PUT", "/tiles?extract=tar", small)
	gateway.checkRequest("200", scopedKey, "PUT", target, small)
	response := gateway.checkRequest("200", scopedKey, "GET", "/tiles/own/a/0.jpeg", "")
	checkEqual(t, "tile", response.body+" "+response.header.Get("Content-Type"), "aaa image/jpeg")

	var headers []tar.Header
	for index := range 40 {
		headers = append(headers, tar.Header{Name: fmt.Sprint(index), Size: fakeMaxTileSize})
	}
	large := buildArchive(t, headers...)
	gateway.checkRequest("400 EntityTooLarge", scopedKey, "PUT", target, large, "x-amz-checksum-crc32: AAAAAA==")
	if response = gateway.checkRequest("200", scopedKey, "PUT", target, large); !strings.Contains(response.body, "<TileCount>40<") {
		t.Errorf("response = %s, expected 40 tiles", response.body)
	}
	_, uploadCounts := gateway.store.getCounts()
	checkEqual(t, "tiles in each Upload call", fmt.Sprint(uploadCounts), "[2 32 8]")
}
