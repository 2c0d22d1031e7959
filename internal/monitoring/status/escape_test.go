package status

import (
	"io"
	"strings"
	"testing"
)

func TestPrintedStatusEscapesControlCharacters(t *testing.T) {
	const text, escaped = "a\x1b[2J\u009b\nHealth:\tok", `a\x1b[2J\u009b\nHealth:\tok`
	node := Node{Devices: []Device{{Kind: DeviceCapacity}}}
	node.Devices[0].Path, node.Devices[0].Failure = text, text
	node.Address, node.Rack, node.Version = text, text, text
	current := &Status{Problems: []string{text}, Warnings: []string{text}, Nodes: []Node{node}}
	for _, printStatus := range []func(io.Writer) error{current.PrintSummary, current.PrintWear} {
		var output strings.Builder
		if err := printStatus(&output); err != nil {
			t.Fatal(err)
		}
		if printed := output.String(); strings.ContainsAny(printed, "\x1b\u009b") || strings.Contains(printed, "\nHealth:") || !strings.Contains(printed, escaped) {
			t.Errorf("the output is %q, expected each text as %s", printed, escaped)
		}
	}
}
