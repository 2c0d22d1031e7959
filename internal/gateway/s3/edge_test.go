package s3

import (
	"archive/tar"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"stripeseal/internal/gateway/sigv4"
	"stripeseal/internal/gateway/viewertoken"
)

// presignTarget returns target, which has a query, with a Version 4 signature.
func (g *testGateway) presignTarget(method, target string) string {
	unsigned, err := http.NewRequest(method, "http://"+g.address+target+"&X-Amz-Expires=60", nil)
	requireNoError(g.t, err)
	credentials := aws.Credentials{AccessKeyID: adminKey, SecretAccessKey: secretKey}
	signed, _, err := v4.NewSigner().PresignHTTP(g.t.Context(), credentials, unsigned, sigv4.UnsignedPayload, "s3", "any", time.Now())
	requireNoError(g.t, err)
	return strings.TrimPrefix(signed, "http://"+g.address)
}

func TestResponsesToSignedURLsAreNotStored(t *testing.T) {
	gateway := startGateway(t, Config{})
	const immutable = "public, s-maxage=31536000, immutable"
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/plain", "data")
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/cached", "data", "cache-control: "+immutable, "expires: Fri, 01 Jan 2100 00:00:00 GMT")
	token := "?" + TokenParameter + "=" + viewertoken.Token{AccessKey: adminKey, Bucket: testBucket, Prefix: "", ExpiresAt: time.Now().Add(time.Hour)}.Sign(secretKey)
	for _, target := range []string{
		"/tiles/plain" + token, "/tiles/cached" + token, "/tiles/missing" + token, "/tiles/plain?AWSAccessKeyId=admin&Expires=1",
		gateway.presignTarget("GET", "/tiles/cached?v=1"), gateway.presignTarget("GET", "/tiles?prefix=c"),
		gateway.presignTarget("GET", "/tiles/plain?response-cache-control=max-age%3D999&response-expires=2100"),
	} {
		for _, headers := range [][]string{nil, {"range: bytes=0-1"}, {"if-none-match: *"}} {
			head := gateway.formatHead("", "GET", target, headers...)
			for _, response := range []testResponse{gateway.sendText(head), gateway.sendOn(gateway.dialReused(), head)} {
				actual := fmt.Sprint(response.header["Cache-Control"], response.header["Expires"])
				checkEqual(t, fmt.Sprint("cache headers of ", target, headers), actual, "[private, no-store] []")
			}
		}
	}
	checkEqual(t, "Cache-Control with a signature in the header", gateway.checkRequest("200", adminKey, "GET", "/tiles/cached", "").header.Get("Cache-Control"), immutable)
}

func TestListingsEncodeEveryKeyField(t *testing.T) {
	gateway := startGateway(t, Config{})
	const prefix, encoded = "HER2+ é%/", "HER2%2B%20%C3%A9%25/"
	for _, name := range []string{"a", "b", "c%2Bd", "e"} {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/"+encoded+name, "")
	}
	for query, expected := range map[string]string{
		"marker=":                  "{P %2B Pa Pc%2B  [Pb] [Pc%2B]}",
		"list-type=2&start-after=": "{P %2B   Pa [Pb] [Pc%2B]}",
	} {
		target := "/tiles?encoding-type=url&max-keys=2&delimiter=%2B&prefix=" + url.QueryEscape(prefix) + "&" + query + url.QueryEscape(prefix+"a")
		var listing struct {
			Prefix, Delimiter, Marker, NextMarker, StartAfter string
			Keys                                              []string `xml:"Contents>Key"`
			CommonPrefixes                                    []string `xml:"CommonPrefixes>Prefix"`
		}
		requireNoError(t, xml.Unmarshal([]byte(gateway.checkRequest("200", adminKey, "GET", target, "").body), &listing))
		checkEqual(t, "listing with "+query, fmt.Sprint(listing), strings.ReplaceAll(expected, "P", encoded))
	}
	gateway.checkRequest("400 InvalidArgument", adminKey, "GET", "/tiles?prefix=caf%E9", "")
}

func TestIncompleteArchivesAreRefused(t *testing.T) {
	gateway := startGateway(t, Config{})
	const target, invalid = "/tiles/own/?extract=tar", "400 InvalidArchive"
	complete := buildArchive(t, tar.Header{Name: "a", Size: 512}, tar.Header{Name: strings.Repeat("b", 200), Size: 100})
	for size := 0; size < len(complete); size += 128 {
		gateway.checkRequest(invalid, scopedKey, "PUT", target, complete[:size])
	}
	chunked := gateway.formatHead(scopedKey, "PUT", target, "transfer-encoding: chunked") + "400\r\n" + complete[:0x400] + "\r\n0\r\n\r\n"
	checkEqual(t, "outcome of a chunked body", gateway.sendText(chunked).outcome, invalid)
	for _, body := range []string{
		buildArchive(t), buildArchive(t, tar.Header{Name: "a/", Typeflag: tar.TypeDir}), complete + complete,
		buildArchive(t, tar.Header{Name: "caf\xe9", Format: tar.FormatGNU}),
	} {
		gateway.checkRequest(invalid, scopedKey, "PUT", target, body)
	}
	gateway.checkRequest("404 NoSuchKey", scopedKey, "GET", "/tiles/own/a", "")
	gateway.checkRequest("200", scopedKey, "PUT", target, complete+strings.Repeat("\x00", 10240))
}

func TestPresignedPutIgnoresOnlyAPlaceholderChecksum(t *testing.T) {
	gateway := startGateway(t, Config{})
	for checksum, expected := range map[string]string{"AAAAAA": "200", "AAAAAQ": "400 BadDigest"} {
		target := "/tiles/k?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32=" + checksum + "%3D%3D"
		gateway.checkRequest(expected, "", "PUT", gateway.presignTarget("PUT", target), "data")
	}
}

func TestAbsoluteFormTarget(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "data")
	for authority, expected := range map[string]string{gateway.address: "200", "other.invalid": "400 InvalidURI"} {
		head := strings.Replace(gateway.formatHead(adminKey, "GET", "/tiles/k"), "GET ", "GET http://"+authority, 1)
		checkEqual(t, "outcome for "+authority, gateway.sendText(head).outcome, expected)
	}
}

func TestTabInAMetadataValue(t *testing.T) {
	gateway := startGateway(t, Config{})
	const value = "a\tb  c"
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/collapsed", "", "x-amz-meta-note: "+value)
	put, err := http.NewRequestWithContext(t.Context(), "PUT", "http://"+gateway.address+"/tiles/k", nil)
	requireNoError(t, err)
	put.Header.Set("x-amz-meta-note", value)
	put.Header.Set("x-amz-content-sha256", sigv4.UnsignedPayload)
	credentials := aws.Credentials{AccessKeyID: adminKey, SecretAccessKey: secretKey}
	requireNoError(t, v4.NewSigner().SignHTTP(t.Context(), credentials, put, sigv4.UnsignedPayload, "s3", "any", time.Now()))
	response, err := gateway.transport.RoundTrip(put)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	checkEqual(t, "stored value", gateway.checkRequest("200", adminKey, "GET", "/tiles/k", "").header.Get("x-amz-meta-note"), value)
}

func TestHugeContentLengthIsRefusedWithoutABody(t *testing.T) {
	gateway := startGateway(t, Config{})
	head := gateway.formatHead(adminKey, "PUT", "/tiles/k", fmt.Sprint("content-length: ", 1<<40))
	checkEqual(t, "outcome", gateway.sendText(head).outcome, "400 EntityTooLarge")
}
