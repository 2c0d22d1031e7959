package main

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/gateway/viewertoken"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func TestRevocationEndsALargeRead(t *testing.T) {
	t.Parallel()
	directory, ctx := t.TempDir(), t.Context()
	cluster := clustertest.Start(t, localcluster.Options{Directory: directory, JournalSize: 128 << 20})
	admin, err := client.Dial(ctx, cluster.GetClientConfig())
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	if err := admin.CreateBucket(ctx, "slides"); err != nil {
		t.Fatal(err)
	}
	// The object exceeds the socket buffers.
	content := bytes.Repeat([]byte("content"), 9<<20)
	if _, err := admin.PutObject(ctx, "slides", client.Object{Key: "slide.tiff", Content: bytes.NewReader(content)}); err != nil {
		t.Fatal(err)
	}
	// createCredential returns the access key, and a URL of the object with a token.
	createCredential := func() (accessKey, url string) {
		keys := parseKeys(runDataCommand(t, 0, "credential", "create", "--dir", directory, "--verbs", "read,list"))
		token := viewertoken.Token{AccessKey: keys[0], Bucket: "slides", ExpiresAt: time.Now().Add(time.Hour)}.Sign(keys[1])
		return keys[0], cluster.Nodes[0].S3Endpoint + "/slides/slide.tiff?" + s3.TokenParameter + "=" + token
	}

	for _, query := range []string{"", "&archive=tar"} {
		accessKey, url := createCredential()
		response, err := http.Get(url + query)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("query %q: response = %v with error %v, expected 200", query, response, err)
		}
		runDataCommand(t, 0, "credential", "revoke", "--dir", directory, accessKey)
		waitForStatusCode(t, http.StatusForbidden, nil, strings.Replace(url, "slide.tiff", "absent", 1))
		size, err := io.Copy(io.Discard, response.Body)
		response.Body.Close()
		if err == nil || size >= int64(len(content)) {
			t.Errorf("query %q: read %d bytes with error %v after the revocation, expected an early end", query, size, err)
		}
	}
}
