package node

import (
	"errors"
	"fmt"
	"sync"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
)

// encryptionTable has the encryption of each drive when it was last opened, so that no report waits for a mount.
type encryptionTable struct {
	isRequired bool
	// results maps a path of the configuration to its device.Encryption.
	results sync.Map
}

// checkDrive records the encryption of path, and returns an error if require_encryption forbids its use.
func (t *encryptionTable) checkDrive(path string) error {
	result := device.DetectEncryption(path)
	t.results.Store(path, result)
	switch {
	case !t.isRequired || result == device.EncryptionDMCrypt:
		return nil
	case result == device.EncryptionNone:
		return fmt.Errorf("require_encryption is set, but %s is not on dm-crypt; is its volume mounted?", path)
	}
	return fmt.Errorf("require_encryption is set, but /sys shows no block device under %s; use XFS or ext4 on dm-crypt", path)
}

// getEncryption returns "" for a drive that was never opened.
func (t *encryptionTable) getEncryption(path string) device.Encryption {
	result, _ := t.results.Load(path)
	encryption, _ := result.(device.Encryption)
	return encryption
}

// addToReport sets the Encryption of the drives that are configured.
func (t *encryptionTable) addToReport(report *status.NodeReport) {
	for index := range report.DeviceInfos {
		if info := &report.DeviceInfos[index]; index == 0 || info.SizeBytes > 0 || info.Failure != "" {
			info.Encryption = t.getEncryption(info.Path)
		}
	}
}

// CheckEncryption returns an error for each drive that require_encryption forbids.
func (c FileConfig) CheckEncryption() error {
	if !c.IsEncryptionRequired {
		return nil
	}
	table := encryptionTable{isRequired: true}
	err := table.checkDrive(c.Directory)
	for _, disk := range c.CapacityDisks {
		if !disk.IsOffline {
			err = errors.Join(err, table.checkDrive(disk.Path))
		}
	}
	return err
}
