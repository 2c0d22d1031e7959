package kv

import (
	"bytes"
	"slices"

	"stripeseal/internal/base/tile"
)

// KeyPattern selects keys of a span in which each key starts with GroupLength bytes that cannot be predicted, such
// as a hash.
type KeyPattern struct {
	Span        Span `cbor:"1,keyasint"`
	GroupLength int  `cbor:"2,keyasint"`
	// One of Prefixes follows the group of each selected key.
	Prefixes tile.PrefixSet `cbor:"3,keyasint"`
	// Excluded, unless it has no Start, is a later span of which no key is selected.
	Excluded Span `cbor:"4,keyasint"`
	// Groups is sorted. All of their keys are selected.
	Groups [][]byte `cbor:"5,keyasint,omitempty"`
	// Following, unless nil, is the pattern of a span after these two.
	Following *KeyPattern `cbor:"6,keyasint,omitempty"`
}

// matchKey returns the group of key if key is selected, or is the start of a selected key that reaches beyond its
// group. A search for further groups may continue at next.
func (p *KeyPattern) matchKey(key []byte) (group string, next []byte) {
	if len(key) <= p.GroupLength || bytes.Compare(key, p.Span.Start) < 0 || bytes.Compare(key, p.Span.End) >= 0 {
		return "", nil
	}
	group, rest := string(key[:p.GroupLength]), string(key[p.GroupLength:])
	_, isWholeGroup := slices.BinarySearchFunc(p.Groups, key[:p.GroupLength], bytes.Compare)
	if isWholeGroup || p.Prefixes.Overlaps(rest) {
		return group, p.getGroupSpan(group).End
	}
	if index, _ := slices.BinarySearch(p.Prefixes, rest); index < len(p.Prefixes) {
		return "", []byte(group + p.Prefixes[index])
	}
	return "", p.getGroupSpan(group).End
}

func (p *KeyPattern) getGroupSpan(group string) Span {
	span := Span{Start: []byte(group), End: []byte(tile.GetPrefixEnd(group))}
	if len(span.End) == 0 {
		span.End = p.Span.End
	}
	return span
}
