package device

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"
)

// Encryption tells whether dm-crypt lies under a path.
type Encryption string

// The results of DetectEncryption.
const (
	EncryptionDMCrypt Encryption = "dm-crypt"
	EncryptionNone    Encryption = "none"
	// EncryptionUnknown is a file system without one block device, such as Btrfs, ZFS or tmpfs, or a machine without sysfs.
	EncryptionUnknown Encryption = "unknown"
)

// cryptUUIDPattern matches the mappings of cryptsetup that have a cipher. Those of dm-verity and dm-integrity have none.
var cryptUUIDPattern = regexp.MustCompile(`^CRYPT-(LUKS1|LUKS2|PLAIN)-`)

// DetectEncryption examines the block device at path, or else that of its file system. A missing path counts as
// its nearest existing parent. It blocks while that mount hangs.
func DetectEncryption(path string) Encryption {
	var info unix.Stat_t
	switch err := unix.Stat(path, &info); {
	case errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path:
		return DetectEncryption(filepath.Dir(path))
	case err != nil:
		return EncryptionUnknown
	case info.Mode&unix.S_IFMT == unix.S_IFBLK:
		info.Dev = info.Rdev
	}
	number := uint64(info.Dev) //nolint:unconvert // It has 32 bits on macOS.
	return detectDeviceEncryption(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number)))
}

// detectDeviceEncryption takes a block device's link in sysfs. A device of LVM or RAID is encrypted if all its members are.
func detectDeviceEncryption(link string) Encryption {
	directory, err := filepath.EvalSymlinks(link)
	if err != nil {
		return EncryptionUnknown
	}
	if _, err := os.Stat(filepath.Join(directory, "partition")); err == nil {
		directory = filepath.Dir(directory)
	}
	if uuid, err := os.ReadFile(filepath.Join(directory, "dm", "uuid")); err == nil && cryptUUIDPattern.Match(uuid) {
		return EncryptionDMCrypt
	}
	members, err := os.ReadDir(filepath.Join(directory, "slaves"))
	if err != nil {
		return EncryptionUnknown
	}
	if len(members) == 0 {
		return EncryptionNone
	}
	for _, member := range members {
		if result := detectDeviceEncryption(filepath.Join(directory, "slaves", member.Name())); result != EncryptionDMCrypt {
			return result
		}
	}
	return EncryptionDMCrypt
}
