//go:build browser

package browser

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

func runCommand(t *testing.T, cluster *localcluster.Cluster, arguments ...string) []byte {
	t.Helper()
	output, err := exec.Command(clustertest.GetExecutable(t), append(arguments, "--dir", cluster.Options.Directory)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v: %s", arguments, err, output)
	}
	return output
}

func TestStatusPageOfAClusterThatRetainedTilesFill(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, ChunkSize: 128 << 10, CapacitySize: 32 << 20})
	connection, err := client.Dial(t.Context(), cluster.GetClientConfig())
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	const retainingBucket = "with-retained-tiles"
	for _, name := range []string{bucket, retainingBucket} {
		requireNoError(t, connection.CreateBucket(t.Context(), name))
		requireNoError(t, connection.SetBucketSettings(t.Context(), name, client.BucketSettings{UndeletePeriod: new(time.Hour)}))
	}
	putSlide(t, connection, 0)
	runCommand(t, cluster, "bucket", "set", "--bucket", bucket, "--quota-tiles", "2000")
	requireNoError(t, connection.SetLegalHolds(t.Context(), bucket, client.LegalHold{Prefix: "slide-0/", Name: "trial", Reason: "trial"}))

	page := openStatusPage(t, cluster, 1280, 1400)
	tiles := make([]client.Tile, 100)
	for index := range tiles {
		tiles[index] = client.Tile{Key: fmt.Sprint("slide/", index), Data: make([]byte, 30_000)}
	}
	for deadline := time.Now().Add(2 * browserTimeout); page.evaluate(`document.querySelector("#until-full").innerText`) != "full now"; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the overwrites have not filled the cluster; the page is:\n%s", page.evaluate("document.body.innerText"))
		}
		connection.PutBatch(t.Context(), retainingBucket, tiles) // It is refused in the end.
	}
	page.waitForText("purge retained tiles", "Retained tiles take", "50% of 2,000 tiles", "undelete period 1h")
	page.waitUntil(browserTimeout, fmt.Sprintf(`!problems.innerText.includes("delete tiles") && buckets.querySelector("td")?.innerText === %q &&
		/^[1-9]/.test(retained.innerText) && document.querySelector("#legal-holds").innerText === "1"`, retainingBucket))
	page.saveScreenshot("full")

	var current struct {
		FillPercent float64 `json:"fill_percent"`
	}
	requireNoError(t, json.Unmarshal(runCommand(t, cluster, "status", "--json"), &current))
	if current.FillPercent < 50 || current.FillPercent > 100 {
		t.Errorf("fill_percent is %v on a full cluster", current.FillPercent)
	}
}

func TestStatusPageKeepsTheSelectionAndShowsFiguresBesideLongNames(t *testing.T) {
	cluster, connection := startCluster(t)
	longName := strings.Repeat("w", 63)
	requireNoError(t, connection.CreateBucket(t.Context(), longName))
	page := openStatusPage(t, cluster, 360, 640)
	page.waitForText(longName)

	// The first text is in a region whose other cells change, and the second in a text node that has the time.
	for slide, selected := range []string{longName, "as seen by node 1"} {
		page.evaluate(fmt.Sprintf(`[getSelection().empty(), find(%q)]`, selected))
		putSlide(t, connection, slide)
		page.waitUntil(browserTimeout, fmt.Sprintf(`buckets.innerText.includes("%d,000")`, slide+1))
		if actual := page.evaluate("getSelection()"); actual != selected {
			t.Errorf("the selection is %q after a refresh, expected %q", actual, selected)
		}
	}

	// Every figure can be scrolled to where the column of names does not cover it.
	page.waitUntil(browserTimeout, `[...buckets.querySelectorAll("td:not(:first-child)")].filter((cell) => {
		cell.scrollIntoView({block: "center", inline: "end"});
		const box = cell.getBoundingClientRect();
		return document.elementFromPoint(box.left + 2, box.top + 2) === cell;
	}).length === 12`)
	page.evaluate(`buckets.scrollTo(0, 0)`)
	page.saveScreenshot("long-name")
}
