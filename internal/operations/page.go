package operations

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"net/http"
	"time"

	"github.com/dustin/go-humanize"

	"stripeseal/internal/bytesize"
	"stripeseal/internal/status"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatBytes":   func(count int64) string { return bytesize.Size(count).String() },
	"formatCount":   humanize.Comma,
	"formatPercent": status.FormatPercent,
	"formatRatio":   status.FormatRatio,
	"formatWear": func(ratio float64) string {
		if ratio == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f%%", 100*ratio)
	},
	"summarizeNode": func(node status.Node, kind status.DeviceKind) deviceSummary {
		return summarizeDevices([]status.Node{node}, kind)
	},
	"summarizeDevices": summarizeDevices,
}).Parse(pageSource))

type pageData struct {
	*status.Status
	Charts []chart
	Time   time.Time
}

func renderPage(current *status.Status, samples []sample) ([]byte, error) {
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, pageData{Status: current, Time: time.Now().UTC(), Charts: []chart{
		buildChart("Capacity bytes written per logical byte sealed", samples, status.DeviceCapacity),
		buildChart("SSD bytes written per logical byte written", samples, status.DeviceSSD),
	}})
	return page.Bytes(), err
}

func (s *Service) serveStatusPage(writer http.ResponseWriter, _ *http.Request) {
	current := s.getStatus()
	page, err := renderPage(current, s.fetchHistory())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'")
	_, _ = writer.Write(page)
}
