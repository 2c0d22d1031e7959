//go:build browser

package browser

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/gateway/viewertoken"
)

// cachePage reads two tiles before and after their token expires. force-cache accepts a stale entry,
// as a browser does when the user goes back to a page.
const cachePage = `<!doctype html><script type="module">
const urls = (await (await fetch("urls")).text()).split(" ");
const readAll = () => Promise.all(urls.map(async (url) => {
  const response = await fetch(url, { cache: "force-cache" });
  await response.text();
  return response.status;
}));
const before = await readAll();
await fetch("expiry");
fetch("outcome", { method: "POST", body: before + " then " + await readAll() });
</script>`

func TestCacheDoesNotOutliveAToken(t *testing.T) {
	const lifetime = 8 * time.Second
	cluster, connection := startCluster(t)
	putTiles(t, connection, []client.Tile{{Key: "study/plain"}, {Key: "study/cached", Attributes: client.Attributes{CacheControl: "public, max-age=31536000, immutable"}}})
	requireNoError(t, connection.SetBucketCORS(t.Context(), bucket,
		"<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"))
	outcomes, routes := make(chan string, 1), http.NewServeMux()
	routes.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, cachePage) })
	routes.HandleFunc("/urls", func(writer http.ResponseWriter, _ *http.Request) {
		token := viewertoken.Token{AccessKey: cluster.AccessKey, Bucket: bucket, Prefix: "study", ExpiresAt: time.Now().Add(lifetime)}
		fmt.Fprintf(writer, "%[1]s/slides/study/plain?%[2]s %[1]s/slides/study/cached?%[2]s", cluster.Nodes[1].S3Endpoint, s3.TokenParameter+"="+token.Sign(cluster.SecretKey))
	})
	routes.HandleFunc("/expiry", func(http.ResponseWriter, *http.Request) { time.Sleep(lifetime) })
	routes.HandleFunc("POST /outcome", func(_ http.ResponseWriter, request *http.Request) {
		text, _ := io.ReadAll(request.Body)
		outcomes <- string(text)
	})
	page := httptest.NewServer(routes)
	defer page.Close()

	const expected = "200,200 then 403,403"
	if outcome := waitForOutcome(t, page.URL, outcomes); outcome != expected {
		t.Errorf("the statuses are %q, expected %q", outcome, expected)
	}
}

// waitForOutcome keeps pageURL open in a browser until it reports an outcome.
func waitForOutcome(t *testing.T, pageURL string, outcomes <-chan string) string {
	ctx, cancel := context.WithTimeout(t.Context(), browserTimeout)
	browser := newBrowserCommand(ctx, t, "--window-size=1280,1000", pageURL)
	requireNoError(t, browser.Start())
	outcome := "timeout"
	select {
	case outcome = <-outcomes:
	case <-ctx.Done():
	}
	cancel()
	_ = browser.Wait() // It reports the kill.
	return outcome
}
