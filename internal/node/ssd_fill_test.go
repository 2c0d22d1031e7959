package node

import (
	"testing"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

func TestSSDFillFollowsTheFileSystemWhileTheJournalIsIdle(t *testing.T) {
	usage := journal.Usage{ExtentSize: 16 << 20, MinFreeSize: 128 << 20}
	for space, expected := range map[device.Space]status.SSDFill{
		{Free: 128 << 20}:                      "",
		{Free: 127 << 20}:                      status.SSDNearlyFull,
		{Free: 32 << 20}:                       status.SSDNearlyFull,
		{Free: 31 << 20}:                       status.SSDFull,
		{Free: 128 << 20, IsOutOfInodes: true}: status.SSDFull,
	} {
		config := Config{getSSDSpace: func() (device.Space, error) { return space, nil }}
		if actual := config.measureSSDFill(usage); actual != expected {
			t.Errorf("the fill of %+v is %q, expected %q", space, actual, expected)
		}
	}
}
