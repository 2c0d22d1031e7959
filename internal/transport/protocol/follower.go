package protocol

import "stripeseal/internal/cluster/clustermap"

// MaxFollowerSize limits the JSON of a clustermap.Follower.
const MaxFollowerSize = 128 << 10

// FollowerRequest saves the Progress of Follower, unless the stored record has another Owner or a later Sequence.
// MapResponse.Follower is the stored record afterwards, or nil.
type FollowerRequest struct {
	Follower clustermap.Follower `json:"follower"`
	// IsClaim instead sets the Owner, and creates the record if there is none.
	IsClaim bool `json:"is_claim,omitempty"`
	// Standby, unless nil, replaces that of the bucket if Progress is saved.
	Standby *Standby `json:"standby,omitempty"`
}

// Standby is what a failover puts in force. Credentials is keyed by access key.
type Standby struct {
	Settings    clustermap.StandbySettings       `json:"settings,omitzero"`
	Credentials map[string]clustermap.Credential `json:"credentials,omitempty"`
}
