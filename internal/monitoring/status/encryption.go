package status

import (
	"fmt"
	"slices"

	"stripeseal/internal/storage/device"
)

// CountEncryption returns the number of drives of the answering nodes by their encryption. Those of a
// node of version 2.1 are device.EncryptionUnknown.
func (s *Status) CountEncryption() map[device.Encryption]int {
	counts := map[device.Encryption]int{device.EncryptionDMCrypt: 0, device.EncryptionNone: 0, device.EncryptionUnknown: 0}
	for _, node := range s.Nodes {
		for _, drive := range node.Devices {
			if drive.Encryption != "" {
				counts[drive.Encryption]++
			} else if node.IsReachable && (drive.Kind == DeviceSSD || drive.SizeBytes > 0) {
				counts[device.EncryptionUnknown]++
			}
		}
	}
	return counts
}

// FormatEncryption summarizes CountEncryption.
func (s *Status) FormatEncryption() string {
	counts := s.CountEncryption()
	encryptedCount, unknownCount := counts[device.EncryptionDMCrypt], counts[device.EncryptionUnknown]
	text := fmt.Sprintf("%d of %d drives are on dm-crypt", encryptedCount, encryptedCount+unknownCount+counts[device.EncryptionNone])
	if unknownCount > 0 {
		text += fmt.Sprintf("; unknown for %d", unknownCount)
	}
	return text
}

// addEncryptionWarning names the exceptions in a cluster that has encrypted drives.
func (s *Status) addEncryptionWarning() {
	isPlain := func(drive Device) bool { return drive.Encryption == device.EncryptionNone }
	ids := s.listNodeIDs(func(node *Node) bool { return slices.ContainsFunc(node.Devices, isPlain) })
	if len(ids) > 0 && s.CountEncryption()[device.EncryptionDMCrypt] > 0 {
		s.addWarning("some drives are encrypted, but not all of %s; `stripeseal wear` lists each drive", formatNodeIDs(ids))
	}
}
