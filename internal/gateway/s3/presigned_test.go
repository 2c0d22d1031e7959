package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"stripeseal/internal/gateway/sigv4"
)

// presignVersion2 returns the query parameters that sign resource, which is a path and its sorted subresources.
func presignVersion2(accessKey, method, resource string) string {
	return presignVersion2WithMD5(accessKey, method, "", resource)
}

func presignVersion2WithMD5(accessKey, method, contentMD5, resource string) string {
	expires := fmt.Sprint(time.Now().Add(time.Hour).Unix())
	mac := hmac.New(sha1.New, []byte(secretKey))
	mac.Write([]byte(method + "\n" + contentMD5 + "\n\n" + expires + "\n" + resource))
	return url.Values{"AWSAccessKeyId": {accessKey}, "Expires": {expires}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}.Encode()
}

// presignVersion4 returns target with a signature in its query.
func (g *testGateway) presignVersion4(accessKey, method, target string) string {
	unsigned, err := http.NewRequestWithContext(g.t.Context(), method, "http://"+g.address+target, nil)
	requireNoError(g.t, err)
	unsigned.URL.RawQuery += "&X-Amz-Expires=600"
	signed, _, err := v4.NewSigner().PresignHTTP(g.t.Context(), aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, unsigned, sigv4.UnsignedPayload, "s3", "any", time.Now())
	requireNoError(g.t, err)
	return signed[len("http://"+g.address):]
}

func TestVersion2SignatureCoversEverySubresource(t *testing.T) {
	gateway := startGateway(t, Config{})
	for _, candidate := range operations {
		if candidate.subresource == "" {
			continue
		}
		path := map[resourceKind]string{bucketResource: "/tiles", tileResource: "/tiles/study-1"}[candidate.resource]
		target := path + "?" + presignVersion2(adminKey, candidate.method, path) + "&" + candidate.subresource + "=tar"
		gateway.checkRequest("403 SignatureDoesNotMatch", "", candidate.method, target, "")
	}
	gateway.checkRequest("200", "", "GET", "/tiles?location&"+presignVersion2(adminKey, "GET", "/tiles?location"), "")
}

func TestPresignedPutVerifiesContentSHA256(t *testing.T) {
	const mismatch, path, name = "400 XAmzContentSHA256Mismatch", "/tiles/k", "x-amz-content-sha256"
	gateway := startGateway(t, Config{})
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte("expected")))
	target := gateway.presignVersion4(adminKey, "PUT", path)
	gateway.checkRequest(mismatch, "", "PUT", target, "damaged", http.CanonicalHeaderKey(name)+": "+digest)
	gateway.checkRequest("400 InvalidArgument", "", "PUT", target, "0\r\n\r\n", http.CanonicalHeaderKey(name)+": "+sigv4.StreamingSigned)
	withDigest := gateway.presignVersion4(adminKey, "PUT", path+"?"+name+"="+digest)
	gateway.checkRequest(mismatch, "", "PUT", withDigest, "damaged")
	gateway.checkRequest(mismatch, "", "PUT", withDigest, "damaged", http.CanonicalHeaderKey(name)+": "+sigv4.UnsignedPayload)
	gateway.checkRequest("404 NoSuchKey", adminKey, "GET", path, "")
	gateway.checkRequest("200", "", "PUT", target, "expected", http.CanonicalHeaderKey(name)+": "+digest)
}

func TestVersion2URLCannotList(t *testing.T) {
	gateway := startGateway(t, Config{})
	// The signature of a listing is the same with any prefix. boto3 signs the path of a bucket with a final slash.
	for _, target := range []string{
		"/tiles?" + presignVersion2(adminKey, "GET", "/tiles/"),
		"/tiles/?list-type=2&" + presignVersion2(adminKey, "GET", "/tiles/"),
		"/?" + presignVersion2(adminKey, "GET", "/"),
	} {
		gateway.checkRequest("403 AccessDenied", "", "GET", target, "")
		gateway.checkRequest("403 AccessDenied", "", "GET", target+"&prefix=study-1/", "")
	}
	gateway.checkRequest("200", "", "GET", gateway.presignVersion4(adminKey, "GET", "/tiles?prefix=study-1"), "")
	gateway.checkRequest("200", "", "HEAD", "/tiles?"+presignVersion2(adminKey, "HEAD", "/tiles/"), "")
	gateway.checkRequest("403 SignatureDoesNotMatch", "", "GET", "/tiles/k?"+presignVersion2(adminKey, "GET", "/tiles/k/"), "")
}

func TestVersion2URLCannotMergeSignedHeaders(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/source", "data")
	target := "/tiles/copy?" + presignVersion2(adminKey, "PUT", "x-amz-copy-source:tiles/source\nx-amz-meta-time:12:30\n/tiles/copy")
	// Each query has the same string to sign.
	for _, query := range []string{
		"&x-amz-copy-source:tiles/source%0Ax-amz-meta-time=12:30",
		"&x-amz-copy-source=tiles/source%0Ax-amz-meta-time:12:30",
		"&x-amz-copy-source=tiles/source&x-amz-meta-time:12=30",
	} {
		gateway.checkRequest("403 SignatureDoesNotMatch", "", "PUT", target+query, "")
	}
	gateway.checkRequest("404 NoSuchKey", adminKey, "GET", "/tiles/copy", "")
	gateway.checkRequest("200", "", "PUT", target+"&x-amz-copy-source=tiles/source&x-amz-meta-time=12:30", "")
}
