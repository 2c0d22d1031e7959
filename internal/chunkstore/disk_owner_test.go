package chunkstore

import (
	"errors"
	"strings"
	"testing"

	"stripeseal/internal/device"
)

func TestDiskWithChunksAndNoLabelIsNotUnused(t *testing.T) {
	runSimulation(t, 1, 1, func(n *testNode) {
		n.start()
		n.writeRange(0, 3)
		n.crash()
		n.process = n.main
		file, err := n.capacityDisks[0].Attach(n.main).Open(testFileName)
		n.requireError(err, nil)
		n.requireError(errors.Join(file.WriteAt(make([]byte, labelSize), 0, device.CauseMetadata), file.Close()), nil)
		if err := NewScanner(n.main, n.listDiskConfigs(true)).CheckUnused(); err == nil || !strings.Contains(err.Error(), "holds chunks") {
			t.Errorf("CheckUnused returned %v, expected a refusal", err)
		}
	})
}
