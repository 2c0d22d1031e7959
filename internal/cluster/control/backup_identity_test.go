package control

import (
	"io/fs"
	"log/slog"
	"testing"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/kv"
)

func TestIdentityWithoutABackupComesFromTheDiskLabels(t *testing.T) {
	cached := newTestState(t, 5, 1, 1)
	membership := &Membership{config: AgentConfig{
		Logger: slog.New(slog.DiscardHandler), Location: Location{Address: cached.GetNode(4).Address},
		Disk: device.NewMemoryDisk().Attach(sched.Real{}), Store: kv.NewMemory().Attach(sched.Real{}),
		FindDiskOwner: func() (string, clustermap.NodeID, error) { return cached.ClusterID, 3, nil },
	}}
	if err := (&mapCache{disk: membership.config.Disk}).save(cached); err != nil {
		t.Fatal(err)
	}
	err := membership.restoreIdentity(fs.ErrNotExist)
	if restored := membership.identity; err != nil || restored.NodeID != 3 || restored.Incarnation != cached.GetNode(3).Incarnation {
		t.Errorf("the identity is %+v with error %v, expected that of node 3", restored, err)
	}
}
