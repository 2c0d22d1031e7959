//go:build browser

package browser

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/clustertest"
	"stripeseal/internal/tools/localcluster"
)

// Conditions on the page, in JavaScript.
const (
	showsOK = `document.querySelector("h1").innerText === "Stripeseal: ok" && document.title === "ok · Stripeseal"`
	// showsUnknown also requires a visible link to another node.
	showsUnknown = `document.querySelector("h1").innerText === "Stripeseal: unknown" && document.title === "unknown · Stripeseal" &&
		document.querySelector("#peers a").checkVisibility() && !document.querySelector("#health").checkVisibility()`
)

// statusPage is one browser tab.
type statusPage struct {
	t   *testing.T
	ctx context.Context
}

func openStatusPage(t *testing.T, cluster *localcluster.Cluster, width, height int64) statusPage {
	allocator, cancelAllocator := chromedp.NewExecAllocator(context.Background(), chromedp.ExecPath("chromium"), chromedp.WSURLReadTimeout(browserTimeout),
		chromedp.ModifyCmdFunc(func(command *exec.Cmd) { command.Args = append(command.Args, listBrowserFlags()...) }))
	t.Cleanup(cancelAllocator)
	ctx, cancel := chromedp.NewContext(allocator)
	t.Cleanup(cancel)
	requireNoError(t, chromedp.Run(ctx, chromedp.EmulateViewport(width, height)))
	page := statusPage{t, ctx}
	page.navigate(cluster, cluster.Nodes[0].S3Endpoint+"/_stripeseal")
	return page
}

func (p statusPage) run(action chromedp.Action) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, browserTimeout)
	defer cancel()
	requireNoError(p.t, chromedp.Run(ctx, action))
}

func (p statusPage) navigate(cluster *localcluster.Cluster, address string) {
	p.t.Helper()
	pageURL, err := url.Parse(address)
	requireNoError(p.t, err)
	pageURL.User = url.UserPassword(cluster.AccessKey, cluster.SecretKey)
	p.run(chromedp.Navigate(pageURL.String()))
}

func (p statusPage) evaluate(expression string) (result string) {
	p.t.Helper()
	p.run(chromedp.Evaluate("String("+expression+")", &result))
	return result
}

func (p statusPage) waitUntil(timeout time.Duration, condition string) {
	p.t.Helper()
	for deadline := time.Now().Add(timeout); p.evaluate(condition) != "true"; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("%s is false after %v; the page is:\n%s", condition, timeout, p.evaluate("document.body.innerText"))
		}
	}
}

func (p statusPage) waitForText(texts ...string) {
	p.t.Helper()
	for _, text := range texts {
		p.waitUntil(browserTimeout, fmt.Sprintf("document.body.innerText.includes(%q)", text))
	}
}

func (p statusPage) saveScreenshot(name string) {
	if directory := os.Getenv("STRIPESEAL_SCREENSHOT_DIRECTORY"); directory != "" {
		var content []byte
		p.run(chromedp.CaptureScreenshot(&content))
		requireNoError(p.t, os.WriteFile(filepath.Join(directory, name+".png"), content, 0o644))
	}
}

func putSlide(t *testing.T, connection *client.Client, slide int) {
	tiles := make([]client.Tile, 1000)
	for index := range tiles {
		tiles[index] = client.Tile{Key: fmt.Sprintf("slide-%d/%d", slide, index), Data: make([]byte, 6000)}
	}
	putTiles(t, connection, tiles)
}

func TestStatusPageShowsHealthAndKeepsItsChartsAcrossARestart(t *testing.T) {
	cluster, connection := startCluster(t)
	page := openStatusPage(t, cluster, 1280, 1000)
	page.waitUntil(browserTimeout, `document.querySelector("#tiles").innerText === "0"`)
	for slide := range 4 {
		putSlide(t, connection, slide)
		page.waitUntil(browserTimeout, fmt.Sprintf(`document.querySelector("#tiles").innerText === "%d,000"`, slide+1))
	}
	const hasBars = `!!document.querySelector(".bar .seal") && !!document.querySelector(".bar .journal") && !!document.querySelector(".bar .logical")`
	page.waitUntil(browserTimeout, showsOK+` && document.querySelector("#survivable").innerText === "2" && `+hasBars)
	page.waitUntil(browserTimeout, `/^\S+\t4,000\t23 MiB\t0\t23 MiB\t-\t-$/m.test(document.querySelector("#buckets").innerText)`)
	page.saveScreenshot("ok")

	const getChartStart = `document.querySelector(".axis span")?.innerText`
	chartStart := page.evaluate(getChartStart)
	requireNoError(t, cluster.Down())
	page.waitUntil(browserTimeout, showsUnknown)
	for index := range cluster.Nodes {
		requireNoError(t, cluster.StartNode(index))
	}
	page.waitUntil(browserTimeout, fmt.Sprintf("%s && %s && %s === %q", showsOK, hasBars, getChartStart, chartStart))

	requireNoError(t, cluster.KillNode(7))
	page.waitForText("Stripeseal: degraded", "`journalctl -u stripeseal` of node 8")
	page.waitUntil(browserTimeout, `document.querySelector("#survivable").innerText === "1" && document.querySelector("#nodes td").innerText === "8"`)
	page.saveScreenshot("degraded")
	for index := 4; index < 7; index++ {
		requireNoError(t, cluster.KillNode(index))
	}
	page.waitForText("Stripeseal: unavailable", "nodes 5-8 (4 in all): each does not answer", "Bring back nodes 5-8")
	page.saveScreenshot("unavailable")
}

func TestStatusPageIsNotOKWhileItsNodeHangsOrIsDead(t *testing.T) {
	// The page allows 10 s. The rest is for a loaded machine.
	const staleTimeout = 14 * time.Second
	cluster, _ := startCluster(t)
	page := openStatusPage(t, cluster, 1280, 1000)
	page.waitUntil(browserTimeout, showsOK)
	requireNoError(t, cluster.SignalNode(0, syscall.SIGSTOP))
	t.Cleanup(func() { requireNoError(t, cluster.SignalNode(0, syscall.SIGCONT)) })
	page.waitUntil(staleTimeout, showsUnknown)
	page.saveScreenshot("hung")
	requireNoError(t, cluster.SignalNode(0, syscall.SIGCONT))
	page.waitUntil(browserTimeout, showsOK)

	requireNoError(t, cluster.KillNode(0))
	page.waitUntil(staleTimeout, showsUnknown)
	page.waitForText("The refresh has failed")
	page.saveScreenshot("dead")
	page.navigate(cluster, page.evaluate(`document.querySelector("#peers a").href`))
	page.waitForText("Stripeseal: degraded", "node 1 ("+cluster.Nodes[0].Address+") does not answer")
}

func TestNarrowStatusPageKeepsItsScrollPositionAndHeaders(t *testing.T) {
	cluster, _ := startCluster(t)
	page := openStatusPage(t, cluster, 360, 330)
	page.waitUntil(browserTimeout, showsOK+` && document.documentElement.scrollWidth <= innerWidth`)
	// The position of the table in the window, because scrollY must change when the charts above it grow.
	const getPosition = `[Math.round(nodes.getBoundingClientRect().top), nodes.scrollLeft, nodes.scrollTop]`
	page.evaluate(`[nodes.scrollIntoView({block: "center"}), nodes.scrollTo(200, 60)]`)
	page.waitUntil(browserTimeout, `scrollY > 0 && nodes.scrollLeft === 200 && nodes.scrollTop === 60`)
	position := page.evaluate(getPosition)
	for range 3 {
		const getOrigin = `document.querySelector("#origin").innerText`
		page.waitUntil(browserTimeout, fmt.Sprintf("%s && %s !== %q", showsOK, getOrigin, page.evaluate(getOrigin)))
	}
	page.saveScreenshot("narrow")
	if actual := page.evaluate(getPosition); actual != position {
		t.Errorf("the table's top, scrollLeft and scrollTop are %s after three refreshes, expected %s", actual, position)
	}
	page.waitUntil(time.Second, `document.querySelector("header").getBoundingClientRect().top === 0 &&
		Math.abs(nodes.querySelector("th").getBoundingClientRect().top - nodes.getBoundingClientRect().top) < 1 &&
		nodes.querySelector("td").getBoundingClientRect().left === nodes.getBoundingClientRect().left`)
}

func TestStatusPageNamesAWornDriveAndKeepsMarkupAsText(t *testing.T) {
	const markup = `</td><img src=x onerror=alert(1)>`
	cluster, connection := startCluster(t)
	page := openStatusPage(t, cluster, 1280, 1000)
	for slide := range 4 {
		putSlide(t, connection, slide)
	}
	requireNoError(t, cluster.KillNode(5))
	config, err := node.LoadConfig(filepath.Join(cluster.Options.Directory, "run", "node-5.toml"))
	requireNoError(t, err)
	config.Rack, config.SSDEndurance = markup, 1<<20
	config.CapacityDisks[0].Endurance = 1 << 40
	configPath := filepath.Join(t.TempDir(), "node.toml")
	requireNoError(t, config.Save(configPath))
	process := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "node", "--config", configPath)
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // It reports the kill.

	page.waitForText("Stripeseal: ok, with warnings", "node 6, ssd: ", "exceeded", "Replace the worn drives of node 6", markup)
	page.waitUntil(browserTimeout, `document.querySelector("#health").className === "warning" && !document.querySelector("img")`)
	page.saveScreenshot("worn")
}
