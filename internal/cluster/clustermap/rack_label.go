package clustermap

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// normalizeRack removes the differences between two spellings of one rack label: case, Unicode form, invisible
// characters, and the kind and number of separators.
func normalizeRack(label string) string {
	visible := strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Cf, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKC.String(label))
	return strings.Join(strings.FieldsFunc(visible, func(character rune) bool {
		return unicode.In(character, unicode.White_Space, unicode.Cc, unicode.Dash, unicode.Pc)
	}), "-")
}

// IsSameRack reports whether two labels are spellings of one rack.
func IsSameRack(a, b string) bool { return a == b || normalizeRack(a) == normalizeRack(b) }

// UnifyRacks gives all nodes of a rack its most frequent spelling, without surrounding white space. Other code can
// then compare labels by equality, and a rack whose nodes agree keeps its label and its placement.
func UnifyRacks(nodes []Node) {
	counts := map[string]int{}
	for _, node := range nodes {
		if node.State != NodeRemoved {
			counts[node.Rack]++
		}
	}
	normalized, spellings := map[string]string{}, map[string]string{}
	for _, label := range slices.Sorted(maps.Keys(counts)) {
		name := normalizeRack(label)
		if chosen, isChosen := spellings[name]; !isChosen || counts[label] > counts[chosen] {
			spellings[name] = label
		}
		normalized[label] = name
	}
	for index := range nodes {
		if node := &nodes[index]; node.State != NodeRemoved {
			node.Rack = strings.TrimSpace(spellings[normalized[node.Rack]])
		}
	}
}

// GetRackLabel returns the spelling that a further node with label gets among nodes.
func GetRackLabel(nodes []Node, label string) string {
	for _, node := range nodes {
		if node.State != NodeRemoved && IsSameRack(node.Rack, label) {
			return node.Rack
		}
	}
	return strings.TrimSpace(label)
}
