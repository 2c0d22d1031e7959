package s3

import (
	"context"
	"errors"
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

// witnessedSource has no control group. During a refresh, the witnesses supply next and renew the lease.
type witnessedSource struct{ current, next *clustermap.Map }

func (w *witnessedSource) GetMap() *clustermap.Map { return w.current }

func (w *witnessedSource) RefreshMap(context.Context) (*clustermap.Map, error) {
	w.current = w.next
	return nil, errors.New("the control group is unavailable")
}

func TestLeaseRenewedDuringFailedRefreshAcceptsCachedCredential(t *testing.T) {
	for accessKey, expected := range map[string]error{"valid": nil, "revoked": errCredentialsUnavailable} {
		maps := &witnessedSource{
			current: &clustermap.Map{Credentials: map[string]clustermap.Credential{"valid": {}, "revoked": {}}},
			next:    &clustermap.Map{Credentials: map[string]clustermap.Credential{"valid": {}}},
		}
		source := credentialSource{maps: maps, isCurrent: func() bool { return maps.current == maps.next }}
		if _, err := source.findCredential(accessKey); !errors.Is(err, expected) {
			t.Errorf("findCredential(%q) returned %v, expected %v", accessKey, err, expected)
		}
	}
}
