package status

import (
	"slices"
	"time"
)

// Certificate describes one that a node has loaded.
type Certificate struct {
	// Name is "node", "intermediate", "ca", or "s3" for the whole chain of the S3 port.
	Name      string    `json:"name"`
	ExpiresAt time.Time `json:"expires_at"`
	// IsExpiring is authority.IsExpiring.
	IsExpiring bool `json:"is_expiring,omitempty"`
}

// addCertificateWarnings has one warning for each name, because the certificates of a cluster tend to expire together.
func (s *Status) addCertificateWarnings() {
	for _, kind := range []struct{ name, remedy string }{
		{"node", "run `stripeseal renew`"}, {"s3", "replace s3_certificate_file and s3_key_file"}, {"ca", "it cannot be renewed in place"},
		{"intermediate", "replace certificate_file and key_file with a chain that has a later one"},
	} {
		var expiries []time.Time
		ids := s.listNodeIDs(func(node *Node) bool {
			index := slices.IndexFunc(node.Certificates, func(loaded Certificate) bool { return loaded.Name == kind.name && loaded.IsExpiring })
			if index >= 0 {
				expiries = append(expiries, node.Certificates[index].ExpiresAt)
			}
			return index >= 0
		})
		if len(ids) > 0 {
			s.addWarning("the %s certificate of %s expires soon, the first at %s; %s", kind.name, formatNodeIDs(ids), slices.MinFunc(expiries, time.Time.Compare).Format(time.RFC3339), kind.remedy)
		}
	}
}
