package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
)

func buildSegment(t testing.TB, g Geometry) (*Layout, []Tile, [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	tiles := newSlide("slide", 100, newSizeSampler(1, 1, 3000))
	for index := range tiles {
		tiles[index].Data = make([]byte, tiles[index].Size)
		_, _ = source.Read(tiles[index].Data)
	}
	layout, err := NewLayout(chunkstore.SegmentID{Shard: 3, WriteID: chunkstore.WriteID{Term: 2, Sequence: 9}}, g, tiles)
	if err != nil {
		t.Fatal(err)
	}
	parts, err := layout.Encode(tiles, bytes.Repeat([]byte{0xff}, g.ParityCount*layout.ChunkDataSize))
	if err != nil {
		t.Fatal(err)
	}
	chunks := make([][]byte, len(parts))
	for position := range layout.Chunks {
		chunks[position] = slices.Concat(parts[position]...)
		layout.Chunks[position].Node = clustermap.NodeID(30*position + 1)
	}
	return layout, tiles, chunks
}

func TestSegmentRoundTrip(t *testing.T) {
	layout, tiles, chunks := buildSegment(t, Geometry{8, 2})
	content := slices.Concat(chunks[:8]...)
	directory := content[layout.TileBytes:][:layout.DirectorySize]
	parsed, err := layout.ParseDirectory(directory)
	if err != nil || len(parsed) != len(tiles) {
		t.Fatalf("parsed %d tiles: %v", len(parsed), err)
	}
	for index, entry := range parsed {
		if entry.Key != tiles[index].Key || !bytes.Equal(content[entry.Offset:][:entry.Size], tiles[index].Data) {
			t.Fatalf("tile %d differs", index)
		}
	}
	if padding := content[layout.TileBytes+layout.DirectorySize:]; len(bytes.Trim(padding, "\x00")) != 0 {
		t.Fatal("padding is not zero")
	}
	for index := range directory {
		directory[index] ^= 4
		if _, err := layout.ParseDirectory(directory); !errors.Is(err, ErrCorruptDirectory) {
			t.Fatalf("corruption of byte %d gave %v", index, err)
		}
		directory[index] ^= 4
	}
}

// The parity is part of the stored format, so a library update must not change it.
func TestParityIsStable(t *testing.T) {
	layout, _, _ := buildSegment(t, Geometry{16, 3})
	const expected = "3501267775 738418544 714287452"
	if actual := fmt.Sprint(layout.Chunks[16].Checksum, layout.Chunks[17].Checksum, layout.Chunks[18].Checksum); actual != expected {
		t.Fatalf("parity checksums are %s, expected %s", actual, expected)
	}
}

func TestDecodeRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, g := range []Geometry{{3, 2}, {8, 2}, {16, 3}} {
		layout, _, chunks := buildSegment(t, g)
		for range 200 {
			start := random.IntN(layout.ChunkDataSize)
			end := start + 1 + random.IntN(layout.ChunkDataSize-start)
			missing := random.Perm(g.GetWidth())[:g.ParityCount]
			ranges := make([][]byte, g.GetWidth())
			for position := range ranges {
				if !slices.Contains(missing, position) {
					ranges[position] = chunks[position][start:end]
				}
			}
			if err := g.Decode(ranges, missing[0]); err != nil || !bytes.Equal(ranges[missing[0]], chunks[missing[0]][start:end]) {
				t.Fatalf("%v without %v: wrong range, error %v", g, missing, err)
			}
		}
	}
}

func TestLayoutRoundTrip(t *testing.T) {
	layout, _, _ := buildSegment(t, Geometry{16, 3})
	layout.Chunks[4].Write.Term = 77
	encoded := layout.Append(nil)
	if decoded := ReadLayout(wire.NewReader(encoded)); !reflect.DeepEqual(decoded, layout) {
		t.Fatalf("decoded %+v, expected %+v", decoded, layout)
	}
	invalidInputs := [][]byte{append([]byte{layoutVersion + 1}, encoded[1:]...)}
	for length := range encoded {
		invalidInputs = append(invalidInputs, encoded[:length])
	}
	for _, input := range invalidInputs {
		reader := wire.NewReader(input)
		if ReadLayout(reader); reader.Err() == nil {
			t.Fatalf("accepted %x", input)
		}
	}
}

func TestChooseGeometry(t *testing.T) {
	for _, test := range []struct {
		nodeCount, healthyCount int
		expected                Geometry
	}{
		{5, 5, Geometry{3, 2}}, {5, 4, Geometry{}}, {7, 7, Geometry{3, 2}}, {12, 12, Geometry{8, 2}},
		{12, 10, Geometry{8, 2}}, {12, 9, Geometry{7, 2}}, {20, 20, Geometry{16, 2}}, {21, 19, Geometry{16, 3}},
		{600, 600, Geometry{16, 3}}, {24, 18, Geometry{15, 3}}, {24, 7, Geometry{4, 3}}, {24, 6, Geometry{4, 2}},
		{24, 5, Geometry{3, 2}}, {24, 4, Geometry{}},
	} {
		actual, isPossible := ChooseGeometry(test.nodeCount, test.healthyCount)
		if actual != test.expected || isPossible != (test.expected != Geometry{}) {
			t.Errorf("%+v: got %v, %v", test, actual, isPossible)
		}
	}
}

func FuzzReadLayout(f *testing.F) {
	layout, _, _ := buildSegment(f, Geometry{3, 2})
	f.Add(layout.Append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := wire.NewReader(input)
		if first := ReadLayout(reader); reader.Err() == nil && !reflect.DeepEqual(first, ReadLayout(wire.NewReader(first.Append(nil)))) {
			t.Fatal("layout changed in a round trip")
		}
	})
}

func FuzzParseDirectory(f *testing.F) {
	directory := appendDirectory(nil, []Tile{{Key: "a/1_2.jpeg", Size: 4}, {Key: "a/1_3.jpeg", Size: 6}})
	f.Add(directory[:len(directory)-checksumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		layout := Layout{TileBytes: 10}
		tiles, err := layout.ParseDirectory(wire.AppendUint32(slices.Clone(body), wire.Checksum(body)))
		if err != nil {
			return
		}
		ParseGridKey(tile.RoutingKey(body))
		encoded := appendDirectory(nil, tiles)
		if again, err := layout.ParseDirectory(encoded); err != nil || !reflect.DeepEqual(again, tiles) || len(encoded)+10 != GetContentSize(tiles) {
			t.Fatalf("directory changed in a round trip: %v", err)
		}
	})
}
