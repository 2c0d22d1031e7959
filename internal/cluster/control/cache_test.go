package control

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
)

func TestRevocationSurvivesTheLossOfTheChangesFile(t *testing.T) {
	const accessKey = "REVOKED"
	initial := newTestState(t, 50, 1, 200)
	created := mustApply(t, initial)(planCredentialCreation(initial, accessKey, clustermap.Credential{SecretKey: "0123456789abcdef", Verbs: allVerbs}))
	successor := mustApply(t, created)(planCredentialCreation(created, "SUCCESSOR", clustermap.Credential{SecretKey: "0123456789abcdef", Verbs: allVerbs}))
	revoked := mustApply(t, successor)(planCredentialRevocation(successor, accessKey, time.Time{}))
	cache := mapCache{disk: device.NewMemoryDisk().Attach(sched.Real{})}
	if err := errors.Join(cache.save(created), cache.save(revoked)); err != nil {
		t.Fatal(err)
	}
	if err := cache.disk.Remove(changesFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	if loaded, err := cache.load(); err != nil || loaded.hasCredential(accessKey) {
		t.Errorf("the load gave error %v, or the revoked credential", err)
	}
}
