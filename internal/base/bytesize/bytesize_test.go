package bytesize

import "testing"

func TestTextRoundTrip(t *testing.T) {
	for text, expected := range map[string]Size{"0B": 0, "4097B": 4097, "128KiB": 128 << 10, "1536MiB": 1536 << 20, "16TiB": 16 << 40, "15TB": 15e12} {
		var parsed Size
		if err := parsed.UnmarshalText([]byte(text)); err != nil || parsed != expected {
			t.Errorf("%q parses as %d with error %v, expected %d", text, parsed, err, expected)
		}
		if formatted, _ := expected.MarshalText(); string(formatted) != text {
			t.Errorf("%d is formatted as %q, expected %q", expected, formatted, text)
		}
	}
}

func FuzzUnmarshalText(f *testing.F) {
	for _, text := range []string{"2MiB", "", "-1", "2 bananas", "9EiB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var parsed Size
		if err := parsed.UnmarshalText([]byte(text)); err == nil && parsed < 0 {
			t.Errorf("%q parses as %d", text, parsed)
		}
	})
}
