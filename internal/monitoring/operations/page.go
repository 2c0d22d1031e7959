package operations

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/gateway/s3"
	"stripeseal/internal/monitoring/status"
)

const (
	maxPeerLinkCount = 8
	maxDriveRowCount = 5
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	pageStyle string
	//go:embed page.js
	pageScript string

	pageScriptHash = sha256.Sum256([]byte(pageScript))
	// pagePolicy lets only pageScript run.
	pagePolicy = "default-src 'none'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(pageScriptHash[:]) +
		"'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; frame-ancestors 'none'"
)

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"getStyle":         func() template.CSS { return template.CSS(pageStyle) },
	"getScriptElement": func() template.HTML { return template.HTML(`<script type="module">` + pageScript + "</script>") },
	"getPageURL":       func(endpoint string) string { return endpoint + s3.ExtraPathPrefix },
	"formatBytes":      func(count int64) string { return bytesize.Size(count).String() },
	"formatCount":      humanize.Comma,
	"formatPercent":    status.FormatPercent,
	"formatRatio":      status.FormatRatio,
	"formatWear": func(ratio float64) string {
		if ratio == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f%%", 100*ratio)
	},
	"summarizeNode": func(node *status.Node, kind status.DeviceKind) deviceSummary {
		return summarizeDevices([]status.Node{*node}, kind)
	},
}).Parse(pageSource))

type pageData struct {
	*status.Status
	Charts []chart
	Time   time.Time
	// ServingNode is the node that renders the page, and Peers are some others that serve one.
	ServingNode clustermap.NodeID
	Peers       []clustermap.Node
	SortedNodes []*status.Node
	// Drives has the drives with a rating that wear out first. UnknownLifeCount counts those without a known rating.
	Drives                []status.Drive
	UnknownLifeCount      int
	UnresponsiveNodeCount int
	// MemberCount leaves out the removed nodes.
	MemberCount, RemovedNodeCount int
}

// getNodeRank orders the table of nodes.
func getNodeRank(node *status.Node) int {
	switch {
	case node.IsUnresponsive():
		return 0
	case node.NeedsAttention():
		return 1
	case node.State != clustermap.NodeRemoved:
		return 2
	}
	return 3
}

// selectPeers returns members with a gateway. It prefers nodes that are up, and then as many racks as possible.
func selectPeers(members []clustermap.Node, servingNode clustermap.NodeID) []clustermap.Node {
	peers := slices.DeleteFunc(slices.Clone(members), func(peer clustermap.Node) bool {
		return peer.ID == servingNode || peer.S3Endpoint == "" || peer.State == clustermap.NodeRemoved
	})
	ranks, rackCounts := map[clustermap.NodeID]int{}, map[string]int{}
	for _, peer := range peers {
		ranks[peer.ID] = len(peers)
		if peer.State == clustermap.NodeUp {
			ranks[peer.ID] = rackCounts[peer.Rack]
			rackCounts[peer.Rack]++
		}
	}
	slices.SortStableFunc(peers, func(a, b clustermap.Node) int { return cmp.Compare(ranks[a.ID], ranks[b.ID]) })
	return peers[:min(len(peers), maxPeerLinkCount)]
}

// renderPage takes members from the serving node's map, because the status of an isolated node may have no nodes.
func renderPage(current *status.Status, samples []sample, members []clustermap.Node, servingNode clustermap.NodeID) ([]byte, error) {
	data := pageData{Status: current, Time: time.Now().UTC(), ServingNode: servingNode, Peers: selectPeers(members, servingNode), Charts: []chart{
		buildChart("Capacity bytes written, and logical bytes sealed", samples, status.DeviceCapacity),
		buildChart("SSD bytes written, and logical bytes written", samples, status.DeviceSSD),
	}}
	for index := range current.Nodes {
		data.SortedNodes = append(data.SortedNodes, &current.Nodes[index])
		if current.Nodes[index].IsUnresponsive() {
			data.UnresponsiveNodeCount++
		}
		if current.Nodes[index].State == clustermap.NodeRemoved {
			data.RemovedNodeCount++
		} else {
			data.MemberCount++
		}
	}
	slices.SortStableFunc(data.SortedNodes, func(a, b *status.Node) int { return cmp.Compare(getNodeRank(a), getNodeRank(b)) })
	for _, drive := range current.ListDrivesByLife() {
		if drive.EnduranceBytes > 0 && len(data.Drives) < maxDriveRowCount {
			data.Drives = append(data.Drives, drive)
		} else if drive.EnduranceBytes == 0 && !drive.IsRemoved() {
			data.UnknownLifeCount++
		}
	}
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, data)
	return page.Bytes(), err
}

func (s *Service) serveStatusPage(writer http.ResponseWriter, _ *http.Request) {
	node, current := s.node.Load(), s.getStatus()
	if !node.HasCurrentCredentials() {
		const format = "Health: %s. For details, run `stripeseal status --config FILE`, because %s."
		http.Error(writer, fmt.Sprintf(format, current.Health, clustermap.StaleCredentialsMessage), http.StatusServiceUnavailable)
		return
	}
	page, err := renderPage(current, s.fetchHistory(), node.Maps.GetMap().Nodes, node.ID)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", pagePolicy)
	_, _ = writer.Write(page)
}
