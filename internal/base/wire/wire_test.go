package wire

import "testing"

func TestChecksumIsCRC32C(t *testing.T) {
	if actual := Checksum([]byte("1234"), nil, []byte("56789")); actual != 0xe3069283 {
		t.Errorf("checksum is %#x", actual)
	}
}

func TestFailureIsSticky(t *testing.T) {
	reader := NewReader([]byte{5, 1, 2})
	if reader.Int(4) != 0 || reader.Byte() != 0 || reader.Err() == nil {
		t.Error("reader continued after a value above its limit")
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(1<<63), "slide/9/1_2", "slide/9/1_3")
	f.Fuzz(func(t *testing.T, number uint64, previous, key string) {
		encoded := AppendUint64(AppendUint32(AppendUvarint(AppendBool(nil, true), number), uint32(number)), number)
		encoded = AppendKey(AppendBytes(encoded, previous), previous, key)
		isMatch := func(reader *Reader) bool {
			return reader.Bool() && reader.Uvarint() == number && reader.Uint32() == uint32(number) && reader.Uint64() == number &&
				reader.Text() == previous && reader.Key(previous) == key && reader.Len() == 0 && reader.Err() == nil
		}
		if !isMatch(NewReader(encoded)) || isMatch(NewReader(encoded[:number%uint64(len(encoded))])) {
			t.Errorf("encoding %x does not round-trip, or a truncation of it does", encoded)
		}
	})
}
