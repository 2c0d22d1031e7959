package s3

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
)

// These tests compare details of responses with the API reference of Amazon S3.

func checkContains(t *testing.T, body string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(body, part) {
			t.Errorf("the response %.600q lacks %q", body, part)
		}
	}
}

func TestOnlyASuffixRangeOfAnEmptyTileIsSatisfiable(t *testing.T) {
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "")
	gateway.checkRequest("200", adminKey, "GET", "/tiles/k", "", "range: bytes=-8")
	for _, specification := range []string{"-0", "0-", "0-0"} {
		gateway.checkRequest("416 InvalidRange", adminKey, "GET", "/tiles/k", "", "range: bytes="+specification)
	}
}

func TestIfRangeTakesTheExactDateOrOneStrongETag(t *testing.T) {
	gateway := startGateway(t, Config{})
	etag := gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "data").header.Get("ETag")
	date, err := http.ParseTime(gateway.checkRequest("200", adminKey, "HEAD", "/tiles/k", "").header.Get("Last-Modified"))
	requireNoError(t, err)
	for validator, expected := range map[string]string{
		etag: "206", "W/" + etag: "200", "*": "200", date.Format(http.TimeFormat): "206",
		date.Add(time.Second).Format(http.TimeFormat): "200", date.Add(-time.Second).Format(http.TimeFormat): "200",
	} {
		gateway.checkRequest(expected, adminKey, "GET", "/tiles/k", "", "range: bytes=1-2", "if-range: "+validator)
	}
}

func TestSignatureCoversHeadersAsTheyWereSent(t *testing.T) {
	gateway := startGateway(t, Config{})
	for _, headers := range [][]string{
		{"cookie: a=1;b=2"}, {"cookie: a=1", `cookie: b="2"`}, {"connection: Close"}, {"user-agent: a", "user-agent: b"},
		{"trailer: x-one,x-two"}, {"content-type: a/b", "content-type: a/b"},
	} {
		gateway.checkRequest("200", adminKey, "PUT", "/tiles/k", "data", headers...)
	}
	chunked := gateway.formatHead(adminKey, "PUT", "/tiles/k", "transfer-encoding: Chunked", "x-amz-meta-a: b c:d")
	folded := strings.Replace(chunked, "x-amz-meta-a: b c:d", "X-Amz-Meta-A:\tb \r\n\t c:d ", 1)
	checkEqual(t, "outcome with a folded header", gateway.sendText(folded+"0\r\n\r\n").outcome, "200")
	header := gateway.checkRequest("200", adminKey, "HEAD", "/tiles/k", "").header
	checkEqual(t, "folded value", header.Get("x-amz-meta-a"), "b c:d")
}

func TestResultsHaveNamedEntitiesAndChecksums(t *testing.T) {
	const etag, kind = "<ETag>&quot;d41d8cd98f00b204e9800998ecf8427e&quot;</ETag>", "<ChecksumType>FULL_OBJECT<"
	gateway := startGateway(t, Config{})
	gateway.checkRequest("200", adminKey, "PUT", "/tiles/%26%2334;", "", "x-amz-checksum-crc32: AAAAAA==")
	listing := gateway.checkRequest("200", adminKey, "GET", "/tiles", "").body
	checkContains(t, listing, etag, kind, "<ChecksumAlgorithm>CRC32<", "<Key>&amp;#34;<")
	copied := gateway.checkRequest("200", adminKey, "PUT", "/tiles/copy", "", "x-amz-copy-source: tiles/%26%2334;").body
	checkContains(t, copied, etag, kind, "<ChecksumCRC32>AAAAAA==<")
	checkContains(t, gateway.checkRequest("501 NotImplemented", adminKey, "GET", "/tiles?acl", "").body, "&quot;acl&quot;")
}

func TestDeleteResultsRepeatTheVersion(t *testing.T) {
	const entry = "<Object><Key>k</Key><VersionId>%s</VersionId></Object>"
	document := fmt.Sprintf("<Delete>"+entry+entry+"</Delete>", "null", "7")
	body := startGateway(t, Config{}).checkRequest("200", adminKey, "POST", "/tiles?delete", document).body
	checkContains(t, body, "<Deleted><Key>k</Key><VersionId>null<", "<Error><Key>k</Key><VersionId>7<")
}

func TestBucketResponsesHaveTheirFields(t *testing.T) {
	gateway := startGateway(t, Config{})
	header := gateway.checkRequest("200", adminKey, "HEAD", "/tiles", "").header
	checkEqual(t, "region", header.Get("x-amz-bucket-region"), "us-east-1")
	listing := gateway.checkRequest("200", adminKey, "GET", "/?prefix=ti", "").body
	checkContains(t, listing, "<Prefix>ti<", "<BucketRegion>us-east-1<")
	gateway.checkRequest("400 InvalidArgument", adminKey, "GET", "/?max-buckets=0", "")
	requireNoError(t, gateway.store.SetBucketLifecycle(t.Context(), testBucket, []client.LifecycleRule{{Age: day}}))
	lifecycle := gateway.checkRequest("200", adminKey, "GET", "/tiles?lifecycle", "").body
	checkContains(t, lifecycle, `<LifecycleConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`)
}

func TestOmittedMetadataIsCounted(t *testing.T) {
	gateway := startGateway(t, Config{})
	attributes := client.Attributes{Metadata: map[string]string{"a b": "1", "c": "2"}}
	_, err := gateway.store.Put(t.Context(), testBucket, client.Tile{Key: "k", Attributes: attributes})
	requireNoError(t, err)
	header := gateway.checkRequest("200", adminKey, "HEAD", "/tiles/k", "").header
	checkEqual(t, "x-amz-missing-meta", header.Get("x-amz-missing-meta"), "1")
}

func TestExpirationIsThatOfTheEarliestRule(t *testing.T) {
	gateway, date := startGateway(t, Config{}), time.Now().Add(10*day).Truncate(day).UTC()
	requireNoError(t, gateway.store.SetBucketLifecycle(t.Context(), testBucket, []client.LifecycleRule{
		{ID: "disabled", Age: day}, {ID: "later", IsEnabled: true, Prefix: "own/", Age: 30 * day},
		{ID: `a "b"`, IsEnabled: true, Prefix: "own", Date: date}, {ID: "other", IsEnabled: true, Prefix: "x", Age: day},
	}))
	withHold := *gateway.store.GetMap()
	withHold.LegalHolds = clustermap.NewLegalHolds(1, []clustermap.LegalHold{{Bucket: testBucket, Prefix: "own/held"}})
	gateway.store.clusterMap.Store(&withHold)
	checkHeader := func(expected, accessKey, method, key string, headers ...string) {
		t.Helper()
		header := gateway.checkRequest("200", accessKey, method, "/tiles/"+key, "", headers...).header
		checkEqual(t, "expiration of "+method+" "+key, header.Get("x-amz-expiration"), expected)
	}
	start := fmt.Sprintf("expiry-date=%q, rule-id=", date.Format(http.TimeFormat))
	for _, method := range []string{"PUT", "GET", "HEAD"} {
		checkHeader(start+`"a%20%22b%22"`, adminKey, method, "own/k")
		checkHeader(start+`""`, scopedKey, method, "own/k")
		checkHeader("", adminKey, method, "own/held")
		checkHeader("", adminKey, method, "kept")
	}
	checkHeader(start+`""`, scopedKey, "PUT", "own/copy", "x-amz-copy-source: tiles/own/k")
}

func TestLocationOfACompletionIsAURL(t *testing.T) {
	parsed := &request{server: NewServer(Config{TLS: &tls.Config{}})}
	requireNoError(t, parsed.parseLines("POST\n/tiles/a+b%20c?uploadId=1\nhost\nexample.com:7401\n"))
	checkEqual(t, "URL", parsed.formatURL(), "https://example.com:7401/tiles/a%2Bb%20c")
}
