package protocol

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
)

type message interface {
	Encode() [][]byte
	Decode(reader *wire.Reader)
}

func listExamples() []message {
	info := tile.Info{Size: 4, Checksum: 7, MD5: [16]byte{1}, ModifiedAt: 1 << 40, Attributes: []byte{0x40}}
	id, fence, cursor := RequestID{9}, Fence{Term: 3, Index: 300}, Cursor{HasMore: true, From: "a/z"}
	selection := Selection{LocalityPrefix: "a/", Prefix: "a", From: "a/b"}
	return []message{
		&WriteRequest{ID: id, Fence: fence, Bucket: "bucket", Mutations: []Mutation{
			{Key: "a/b", Condition: ConditionAbsent, Info: info, Data: []byte("tile")},
			{Kind: MutationDelete, Key: "a/c", Condition: ConditionMD5, ExpectedMD5: [16]byte{2}},
			{Kind: MutationSetAttributes, Key: "b", Info: info},
		}},
		&WriteResponse{ModifiedAt: 5, Outcomes: []Outcome{OutcomeOK, OutcomeConditionFailed}},
		&ReadRequest{Bucket: "bucket", IsInfoOnly: true, Keys: []string{"a/b", "a/c", "a"}},
		&ReadResponse{Results: []ReadResult{{Outcome: OutcomeDeferred}, {Info: info, Data: []byte("tile")}}},
		&ReadResponse{IsInfoOnly: true, Results: []ReadResult{{Info: info}}},
		&ScanRequest{Bucket: "bucket", Delimiter: "/", Limit: 10, Selections: []Selection{selection, {}}},
		&ScanResponse{Pages: []Page{{Items: []Item{{Key: "a/b", Info: info}, {Key: "a/c/", IsCommonPrefix: true}}, Cursor: cursor}, {Items: []Item{}}}},
		&CatalogRequest{Bucket: "bucket", Prefix: "a", From: "a/b", Limit: 10, IsForDelete: true},
		&FencePrefixRequest{Bucket: "bucket", Prefix: "a", LocalityPrefixes: []string{"", "a/"}, RangeEnd: "end"},
		&CatalogResponse{Ancestors: []string{"", "a/"}, Prefixes: []string{"a/b/"}, Cursor: cursor},
		&RestoreRequest{ID: id, Fence: fence, RestoreArguments: RestoreArguments{Slice: SelectionSlice{Bucket: "bucket", Start: "\xff"}, AsOf: 8}},
		&RestoreResponse{Next: "\xff", Counts: RestoreCounts{1, 2, 3, 4, 5, true}, Changes: []RestoreChange{{"a", RestorePut}}},
		&RetainedResponse{Slides: []RetainedSlide{{"a/", 1, 2, 3, 4, []RetainedChange{{true, 1, 2, 3, 4, 2}}}}},
		&FenceBucketRequest{Bucket: "bucket", MapVersion: 300},
		&DeletePrefixRequest{ID: id, Fence: fence, Bucket: "bucket", Selection: selection, ModifiedBefore: 8},
		&DeletePrefixResponse{DeletedCount: 3, Cursor: cursor},
		&PurgeRequest{ID: id, Bucket: "bucket", Prefixes: []string{"a"}},
		&PurgeResponse{IsRunning: true, PendingNodes: []clustermap.NodeID{1, 300}},
	}
}

func decodeLike(example message, encoded []byte) (message, error) {
	decoded, reader := reflect.New(reflect.TypeOf(example).Elem()).Interface().(message), wire.NewReader(encoded)
	decoded.Decode(reader)
	return decoded, reader.Err()
}

func TestMessagesRoundTripAndDetectTruncation(t *testing.T) {
	for _, expected := range listExamples() {
		encoded := bytes.Join(expected.Encode(), nil)
		if actual, err := decodeLike(expected, encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v and %v, expected %+v", actual, err, expected)
		}
		for length := range len(encoded) {
			if _, err := decodeLike(expected, encoded[:length]); err == nil {
				t.Errorf("%T accepted %d of %d bytes", expected, length, len(encoded))
			}
		}
	}
}

func TestHeaderRoundTrips(t *testing.T) {
	expected := Header{Status: StatusNotLeader, Leader: 300, Fence: Fence{Term: 1, Index: 1 << 50}, Message: "cause"}
	if actual := ReadHeader(wire.NewReader(expected.Append(nil))); actual != expected {
		t.Errorf("decoded %+v, expected %+v", actual, expected)
	}
}

func TestListAncestors(t *testing.T) {
	if actual, expected := ListAncestors("a/17/b/c/d/"), []string{"", "a/", "a/17/b/"}; !slices.Equal(actual, expected) {
		t.Errorf("ancestors are %q, expected %q", actual, expected)
	}
}

func FuzzDecode(f *testing.F) {
	examples := listExamples()
	for index, example := range examples {
		f.Add(uint8(index), bytes.Join(example.Encode(), nil))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) {
		expected, err := decodeLike(examples[int(index)%len(examples)], input)
		if err != nil {
			return
		}
		encoded := bytes.Join(expected.Encode(), nil)
		if request, isWrite := expected.(*WriteRequest); isWrite {
			// The sender appends a trailer for each attempt. That of level 3 can express every decoded one.
			request.HasLevel3 = true
			encoded = request.Append(encoded)
		}
		// CBOR omits an empty slice, which is then decoded as nil.
		actual, err := decodeLike(expected, encoded)
		if err != nil || !cmp.Equal(actual, expected, cmpopts.EquateEmpty(), cmp.Exporter(func(reflect.Type) bool { return true })) {
			t.Errorf("decoded %+v and %v, expected %+v", actual, err, expected)
		}
	})
}
