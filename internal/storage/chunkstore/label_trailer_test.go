package chunkstore

import (
	"bytes"
	"testing"
)

func TestTrailerKeepsTheChecksumOfTheLabel(t *testing.T) {
	expected, record := Label{Version: blockVersion, ClusterID: "cluster", NodeID: 7, DiskID: 9, UnitSize: 8192, UnitCount: 100, FormatTime: 1 << 41}, bytes.Repeat([]byte{0xa5}, 36)
	block, undated := encodeLabel(expected), expected
	if undated.FormatTime = 0; !isDamagedCopy(append([]byte{0xff}, block[1:]...), encodeLabel(undated)) {
		t.Fatal("FormatTime has changed the checksum of the label")
	}
	labelTrailer{eraseNumber: 3, rollbackMarker: record}.encode(block)
	label, err := decodeLabel(block)
	if trailer := decodeTrailer(block); err != nil || label != expected || trailer.eraseNumber != 3 || !bytes.Equal(trailer.rollbackMarker, record) {
		t.Fatalf("decoded %+v, %+v and error %v, expected what was encoded", label, trailer, err)
	}
}
