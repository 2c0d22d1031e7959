package protocol

import (
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// MaxFollowerSize limits the JSON of a clustermap.Follower.
const MaxFollowerSize = 128 << 10

// FailedOverMessage is in the error of a FollowerRequest for a bucket that has failed over.
const FailedOverMessage = "has failed over to this cluster"

// FollowerRequest saves the Progress of Follower, unless the stored record has another Owner or a later Sequence.
// MapResponse.Follower is the stored record afterwards, or nil.
type FollowerRequest struct {
	Follower clustermap.Follower `json:"follower"`
	// IsClaim instead sets the Owner. If there is no record, it creates one with the Cursor of Progress.
	IsClaim bool `json:"is_claim,omitempty"`
	// ReplacedOwner, unless nil, is the only Owner that a claim replaces. So the delayed claim of a dead process replaces no later one.
	ReplacedOwner *string `json:"replaced_owner,omitempty"`
	// ListsOrigins instead changes nothing. The response has the Origins of all followers into the Bucket and Prefix.
	ListsOrigins bool `json:"lists_origins,omitempty"`
	// Standby, unless nil, replaces that of the bucket if Progress is saved.
	Standby *Standby `json:"standby,omitempty"`
}

// OriginList is the response to GET /BUCKET?origins.
type OriginList struct {
	Origins []clustermap.Origin `json:"origins"`
	// Failover is nil unless the bucket has failed over.
	Failover *clustermap.Failover `json:"failover,omitempty"`
}

// Standby is what a failover puts in force. Credentials is keyed by access key.
type Standby struct {
	Settings    clustermap.StandbySettings       `json:"settings,omitzero"`
	Credentials map[string]clustermap.Credential `json:"credentials,omitempty"`
	// OnlyRevokes changes nothing, except that it removes the stored credentials that Credentials lacks.
	OnlyRevokes bool `json:"only_revokes,omitempty"`
	// SourceFailedOverAt is the clustermap.Backup.FailedOverAt of the source's bucket.
	SourceFailedOverAt time.Time `json:"source_failed_over_at,omitzero"`
}
