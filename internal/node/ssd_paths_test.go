package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func TestSSDProbeRequiresTheManifestButNotTheLock(t *testing.T) {
	for name, expected := range map[string]error{"LOCK": nil, "MANIFEST-000001": device.ErrFileReplaced} {
		ssd, err := device.OpenDirectory(t.TempDir(), device.Options{})
		if err != nil {
			t.Fatal(err)
		}
		store, err := kv.OpenPebble(ssd, indexDirectoryName, kv.PebbleOptions{})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = store.Close() })
		if err := os.Remove(filepath.Join(ssd.GetPath(), indexDirectoryName, name)); err != nil {
			t.Fatal(err)
		}
		if err := checkSSDPaths(ssd, store); !errors.Is(err, expected) {
			t.Errorf("without %s, checkSSDPaths returned %v, expected %v", name, err, expected)
		}
	}
}
