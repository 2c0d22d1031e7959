package bytesize

import "testing"

func TestOnlyZeroParsesAsZero(t *testing.T) {
	for text, isValid := range map[string]bool{"0": true, "0.0TiB": true, "0.4KiB": true, "0.4B": false, ".9": false, "0.0001kB": false} {
		var parsed Size
		if err := parsed.UnmarshalText([]byte(text)); (err == nil) != isValid {
			t.Errorf("%q parses as %d with the error %v, expected valid: %v", text, parsed, err, isValid)
		}
	}
}
