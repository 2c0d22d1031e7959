package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/storage/device"
)

func TestRequiredEncryptionRefusesOtherDrivesBeforeAnyWrite(t *testing.T) {
	root := t.TempDir()
	if device.DetectEncryption(root) == device.EncryptionDMCrypt {
		t.Skip("the temporary directory is encrypted")
	}
	requireRefusal := func(name string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "require_encryption is set") {
			t.Errorf("%s returned %v, expected the refusal of require_encryption", name, err)
		}
	}
	config, err := LoadConfig(copyExampleConfig(t))
	config.IsEncryptionRequired, config.Directory = true, filepath.Join(root, "ssd")
	config.CapacityDisks[0].Path = filepath.Join(root, "chunks")
	configPath := filepath.Join(t.TempDir(), "node.toml")
	if err != nil || config.Save(configPath) != nil {
		t.Fatalf("cannot prepare %s: %v", configPath, err)
	}
	requireRefusal("CheckEncryption", config.CheckEncryption())
	requireRefusal("Run", Run(t.Context(), configPath))

	running := &process{config: config, encryption: encryptionTable{isRequired: true}, written: sched.Real{}.NewSignal()}
	disk := running.openCapacityDirectory(config.CapacityDisks[0], nil, os.Stat)
	_, err = disk.Create("chunks", 1<<20)
	requireRefusal("Create", err)
	if entries, err := os.ReadDir(root); err != nil || len(entries) > 0 {
		t.Errorf("the drive has %v with the error %v, expected no file", entries, err)
	}
	if err := os.WriteFile(config.CapacityDisks[0].Path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = disk.Open("chunks")
	requireRefusal("Open", err)
}
