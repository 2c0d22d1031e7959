package tile

import (
	"strings"
	"testing"
)

func TestGetLocalityPrefix(t *testing.T) {
	for key, expected := range map[string]string{
		"tile": "", "S_files/17/3_4.jpeg": "S_files/", "lab/S.zarr/0/c/0/12/34": "lab/S.zarr/", "2027/01/tile": "2027/",
		"a/12345/tile": "a/12345/", "a/1/b/2/tile": "a/1/b/", "a//1/tile": "a//", "a/c1/tile": "a/c1/", "/1/tile": "/", "a/1/": "a/",
	} {
		if actual := GetLocalityPrefix(key); actual != expected {
			t.Errorf("locality prefix of %q is %q, expected %q", key, actual, expected)
		}
	}
}

// Routing keys are stored, so a change to these values loses every existing tile.
func TestRoutingKeysAreStable(t *testing.T) {
	for actual, expected := range map[RoutingKey]RoutingKey{
		NewRoutingKey("slides", "S_files/17/3_4.jpeg"): "\xdc\x95\xda\x37\x16\xad\x44\x32slides\x00S_files/17/3_4.jpeg",
		NewRoutingKey("slides", "tile"):                "\x3f\x00\x1d\x8a\x8a\x0b\x9b\x9fslides\x00tile",
		NewCatalogKey("slides", "S_files/"):            "\x46\xf4\x35\xc1\x96\x50\x0b\x73slides\x01S_files/",
	} {
		if actual != expected {
			t.Errorf("routing key is %q, expected %q", actual, expected)
		}
	}
}

func FuzzRoutingKey(f *testing.F) {
	f.Add("S_files/17/3_4.jpeg")
	f.Add("\x01/\x00/\xff\xff")
	f.Add(strings.Repeat("a/", MaxKeyLength/2))
	f.Fuzz(func(t *testing.T, key string) {
		routingKey := NewRoutingKey("slides", key)
		locality := routingKey.GetLocality()
		bucket, splitKey := routingKey.Split()
		if bucket != "slides" || splitKey != key || locality != NewRoutingKey(bucket, GetLocalityPrefix(key)) {
			t.Errorf("%q has bucket %q, key %q and locality %q", routingKey, bucket, splitKey, locality)
		}
		if keys := (Range{locality, GetPrefixEnd(locality)}); !keys.Contains(routingKey) {
			t.Errorf("%q does not contain %q", keys, routingKey)
		}
		var decoded RoutingKey
		text, _ := routingKey.MarshalText()
		if err := decoded.UnmarshalText(text); err != nil || decoded != routingKey {
			t.Errorf("text %s is decoded as %q and %v", text, decoded, err)
		}
	})
}
