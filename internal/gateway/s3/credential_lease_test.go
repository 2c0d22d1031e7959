package s3

import (
	"context"
	"errors"
	"testing"

	"stripeseal/internal/cluster/clustermap"
)

// leaseVoterSource has no control group. During a refresh, the lease voters supply next and renew the lease.
type leaseVoterSource struct{ current, next *clustermap.Map }

func (w *leaseVoterSource) GetMap() *clustermap.Map { return w.current }

func (w *leaseVoterSource) RefreshMap(context.Context) (*clustermap.Map, error) {
	w.current = w.next
	return nil, errors.New("the control group is unavailable")
}

func TestLeaseRenewedDuringFailedRefreshAcceptsCachedCredential(t *testing.T) {
	for accessKey, expected := range map[string]error{"valid": nil, "revoked": errCredentialsUnavailable} {
		maps := &leaseVoterSource{
			current: &clustermap.Map{Credentials: map[string]clustermap.Credential{"valid": {}, "revoked": {}}},
			next:    &clustermap.Map{Credentials: map[string]clustermap.Credential{"valid": {}}},
		}
		source := credentialSource{maps: maps, isCurrent: func() bool { return maps.current == maps.next }}
		if _, err := source.findCredential(accessKey); !errors.Is(err, expected) {
			t.Errorf("findCredential(%q) returned %v, expected %v", accessKey, err, expected)
		}
	}
}
