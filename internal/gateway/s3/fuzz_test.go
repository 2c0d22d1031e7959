package s3

import (
	"encoding/xml"
	"net/http"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"stripeseal/internal/gateway/viewertoken"
)

func FuzzParseRequest(f *testing.F) {
	f.Add("PUT\n/tiles/a%20b?extract=tar&x-id=a\nhost\ntiles.localhost:9000\nx-amz-meta-a\nb\nx-amz-trailer\nx-amz-checksum-crc32\n")
	f.Add("GET\n/tiles?list-type=2&continuation-token=AWE&max-keys=1\nx-amz-copy-source\n/a/b?versionId=null\nif-match\n*\n")
	server := NewServer(Config{Client: newFakeStore()})
	f.Fuzz(func(t *testing.T, text string) {
		parsed := &request{server: server}
		if parsed.parseLines(text) != nil {
			return
		}
		if !strings.HasSuffix(parsed.Path, parsed.key) || !utf8.ValidString(parsed.key) {
			t.Errorf("key %q is not a valid suffix of the path %q", parsed.key, parsed.Path)
		}
		_, _ = parsed.route(), parsed.parseDigests()
		_, _ = parsed.parseAttributes()
		_, _ = parsed.parseWriteCondition()
		_, _ = parseCopySource(parsed.Headers.Get("x-amz-copy-source"))
		if options, err := parseListOptions(parsed.Query, true); err == nil && (options.Limit < 0 || options.Limit > maxListCount) {
			t.Errorf("limit = %d", options.Limit)
		}
	})
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=1-18446744073709551615", uint16(5))
	f.Add("bytes=-1", uint16(0))
	f.Fuzz(func(t *testing.T, header string, size uint16) {
		start, end, status := parseRange(header, int(size))
		if start < 0 || start > end || end > int(size) || status == http.StatusPartialContent && start == end {
			t.Errorf("parseRange(%q, %d) = %d, %d, %d", header, size, start, end, status)
		}
	})
}

func FuzzParseToken(f *testing.F) {
	f.Add(viewertoken.Token{AccessKey: adminKey, Bucket: testBucket, Prefix: "a/", ExpiresAt: time.Unix(1<<31, 0)}.Sign(secretKey))
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := viewertoken.Parse(text); err == nil {
			reparsed, err := viewertoken.Parse(token.Sign(secretKey))
			requireNoError(t, err)
			checkEqual(t, "token", reparsed, token)
		}
	})
}

func FuzzParseDocuments(f *testing.F) {
	f.Add("<LifecycleConfiguration><Rule><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	f.Add("<CORSConfiguration><CORSRule><AllowedOrigin>a*a</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
	f.Fuzz(func(t *testing.T, document string) {
		rules, _ := parseLifecycle([]byte(document))
		for _, rule := range rules {
			if rule.Date.IsZero() == (rule.Age < day) {
				t.Errorf("rule %+v must have either an age or a date", rule)
			}
		}
		if configuration, err := parseCORS(document); err == nil && configuration.Rules[0].allows("a", "PATCH", "") {
			t.Error("a CORS rule allows PATCH")
		}
	})
}

func FuzzKeyText(f *testing.F) {
	f.Add("a&<b>]]>\r\n\té")
	f.Fuzz(func(t *testing.T, key string) {
		var decoded string
		// encoding/xml refuses the characters that XML 1.0 forbids, but must never return another key.
		if xml.Unmarshal([]byte("<Key>"+newKeyText(key).Escaped+"</Key>"), &decoded) == nil && checkKey(key) == nil {
			checkEqual(t, "decoded key", decoded, key)
		}
	})
}
