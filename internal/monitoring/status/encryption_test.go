package status

import (
	"strings"
	"testing"

	"stripeseal/internal/storage/device"
)

func TestPlainDriveAmongEncryptedOnesIsNamed(t *testing.T) {
	current := buildFilledStatus(0)
	current.Nodes[2].Devices[1].Encryption = device.EncryptionNone
	if current.addEncryptionWarning(); len(current.Warnings) > 0 {
		t.Errorf("a cluster without encryption has the warnings %q", current.Warnings)
	}
	current.Nodes[0].Devices[0].Encryption = device.EncryptionDMCrypt
	if current.addEncryptionWarning(); len(current.Warnings) != 1 || !strings.Contains(current.Warnings[0], "not all of node 3") {
		t.Errorf("the warnings are %q, expected one for node 3", current.Warnings)
	}
	if actual, expected := current.FormatEncryption(), "1 of 16 drives are on dm-crypt; unknown for 14"; actual != expected {
		t.Errorf("the summary is %q, expected %q", actual, expected)
	}
}
