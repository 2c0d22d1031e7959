package device

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestEncryptionFollowsStackedDevices(t *testing.T) {
	root := t.TempDir()
	addDevice := func(name, uuid string, members ...string) {
		directory := filepath.Join(root, name)
		err := errors.Join(os.MkdirAll(filepath.Join(directory, "slaves"), 0o700), os.MkdirAll(filepath.Join(directory, "dm"), 0o700))
		if uuid != "" {
			err = errors.Join(err, os.WriteFile(filepath.Join(directory, "dm", "uuid"), []byte(uuid+"\n"), 0o600))
		}
		for _, member := range members {
			err = errors.Join(err, os.Symlink(filepath.Join(root, member), filepath.Join(directory, "slaves", filepath.Base(member))))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	addDevice("sda", "")
	addDevice("luks", "CRYPT-LUKS2-0f2a-disk-0", "sda/sda1")
	addDevice("plain", "CRYPT-PLAIN-disk-1", "sda")
	addDevice("integrity", "CRYPT-INTEGRITY-disk-2", "sda")
	addDevice("lvm", "LVM-x1", "luks", "plain")
	addDevice("mixed-lvm", "LVM-x2", "luks", "sda/sda1")
	addDevice("raid", "", "luks", "plain")
	for _, partition := range []string{"sda/sda1", "raid/raidp1"} {
		if err := errors.Join(os.Mkdir(filepath.Join(root, partition), 0o700), os.WriteFile(filepath.Join(root, partition, "partition"), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for expected, names := range map[Encryption][]string{
		EncryptionDMCrypt: {"luks", "plain", "lvm", "raid", "raid/raidp1"},
		EncryptionNone:    {"sda", "sda/sda1", "integrity", "mixed-lvm"},
		EncryptionUnknown: {"absent"},
	} {
		for _, name := range names {
			if actual := detectDeviceEncryption(filepath.Join(root, name)); actual != expected {
				t.Errorf("the encryption of %s is %s, expected %s", name, actual, expected)
			}
		}
	}
	if actual, expected := DetectEncryption(filepath.Join(root, "missing", "chunks")), DetectEncryption(root); actual != expected {
		t.Errorf("the encryption of a missing file is %s, expected the %s of its parent", actual, expected)
	}
}
