//go:build browser

// Package browser checks a cluster from headless Chromium. Start it with test/browser/run.
package browser

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

const (
	bucket         = "slides"
	browserTimeout = time.Minute
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T) (*localcluster.Cluster, *client.Client) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 8, ChunkSize: 128 << 10, CapacitySize: 256 << 20, RepairDelay: time.Hour})
	connection, err := client.Dial(t.Context(), cluster.GetClientConfig())
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	requireNoError(t, connection.CreateBucket(t.Context(), bucket))
	return cluster, connection
}

func putTiles(t *testing.T, connection *client.Client, tiles []client.Tile) {
	for _, result := range connection.PutBatch(t.Context(), bucket, tiles) {
		requireNoError(t, result.Err)
	}
}

// listBrowserFlags selects a Chromium that can resolve no host but 127.0.0.1.
func listBrowserFlags() []string {
	flags := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
	}
	if os.Geteuid() == 0 {
		flags = append(flags, "--no-sandbox")
	}
	return flags
}

func newBrowserCommand(ctx context.Context, t *testing.T, arguments ...string) *exec.Cmd {
	flags := append(listBrowserFlags(), "--user-data-dir="+t.TempDir())
	command := exec.CommandContext(ctx, "chromium", append(flags, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// buildSlide returns a Deep Zoom pyramid of 1024 by 1024 pixels in one color.
func buildSlide(t *testing.T, name string, fill color.Color) []client.Tile {
	const tileSize, topLevel = 256, 10
	tiles := []client.Tile{{Key: name + ".dzi", Data: []byte(`<Image xmlns="http://schemas.microsoft.com/deepzoom/2008" ` +
		`Format="png" Overlap="0" TileSize="256"><Size Width="1024" Height="1024"/></Image>`)}}
	for level := range topLevel + 1 {
		size := min(1<<level, tileSize)
		var content bytes.Buffer
		requireNoError(t, png.Encode(&content, image.NewPaletted(image.Rect(0, 0, size, size), color.Palette{fill})))
		for row := range 1 << level / size {
			for column := range 1 << level / size {
				tiles = append(tiles, client.Tile{Key: fmt.Sprintf("%s_files/%d/%d_%d.png", name, level, column, row), Data: content.Bytes()})
			}
		}
	}
	return tiles
}

func TestViewerOnAnotherOriginNeedsAValidToken(t *testing.T) {
	cluster, connection := startCluster(t)
	outcomes := make(chan string, 64)
	routes := http.NewServeMux()
	for path, file := range map[string]string{"/{$}": "viewer.html", "/openseadragon.js": os.Getenv("STRIPESEAL_OPENSEADRAGON")} {
		routes.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) { http.ServeFile(writer, request, file) })
	}
	routes.HandleFunc("POST /outcome", func(_ http.ResponseWriter, request *http.Request) {
		text, _ := io.ReadAll(request.Body)
		outcomes <- string(text)
	})
	viewer := httptest.NewServer(routes)
	defer viewer.Close()
	putTiles(t, connection, buildSlide(t, "study-1/slide", color.RGBA{200, 100, 150, 255}))
	requireNoError(t, connection.SetBucketCORS(t.Context(), bucket,
		"<CORSConfiguration><CORSRule><AllowedOrigin>"+viewer.URL+"</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"))

	for _, test := range []struct{ prefix, lifetime, expected string }{
		{"study-1/", "1h", "drew 200 100 150 255"},
		{"study-1/", "1ns", "HTTP 403"},
		{"study-2/", "1h", "HTTP 403"},
		{"study-1/slide.dzi", "1h", "tile failed"},
	} {
		token, err := exec.Command(clustertest.GetExecutable(t), "token", "--dir", cluster.Options.Directory, "--lifetime", test.lifetime, bucket, test.prefix).Output()
		requireNoError(t, err)
		slideURL := cluster.Nodes[1].S3Endpoint + "/slides/study-1/slide.dzi?" + strings.TrimSpace(string(token))
		outcome := waitForOutcome(t, viewer.URL+"/?slide="+url.QueryEscape(slideURL), outcomes)
		if !strings.Contains(outcome, test.expected) {
			t.Errorf("a token for %s with lifetime %s gave %q, expected %q", test.prefix, test.lifetime, outcome, test.expected)
		}
	}
}
