package codec

import (
	"testing"

	"stripeseal/internal/base/wire"
)

func TestRaisingOneVersionLeavesTheOthers(t *testing.T) {
	original := recordFormats
	defer func() { recordFormats = original }()
	recordFormats[SegmentRecordKind].latestVersion = 200
	for _, test := range []struct {
		kind       byte
		value      []byte
		isReadable bool
	}{
		{SegmentRecordKind, []byte{RecordVersion1, 7}, true},
		{SegmentRecordKind, []byte{200, 7}, true},
		{SegmentRecordKind, []byte{201, 7}, false},
		{SegmentRecordKind, []byte{0, 7}, false},
		{SegmentRecordKind, []byte{RecordVersion1}, false},
		{SegmentRecordKind, nil, false},
		{TotalsRecordKind, []byte{RecordVersion1, 7}, true},
		{TotalsRecordKind, []byte{200, 7}, false},
		{0, []byte{RecordVersion1, 7}, false},
	} {
		var field byte
		err := DecodeRecord(test.kind, test.value, func(reader *wire.Reader) { field = reader.Byte() })
		if (err == nil) != test.isReadable || test.isReadable && field != 7 {
			t.Errorf("kind %q, value %v: field is %d, error is %v", test.kind, test.value, field, err)
		}
	}
}
