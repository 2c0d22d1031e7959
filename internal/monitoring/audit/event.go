// Package audit aggregates what callers do into records, in bounded memory. Package auditlog stores
// and queries them. See journal/decisions/audit-log.md.
package audit

import (
	"path"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// Action is what a caller did. An administrative act has the name of its request, such as "create_credential".
type Action string

// The actions on tiles, and the others that have no request of their name.
const (
	ActionRead   Action = "read"
	ActionList   Action = "list"
	ActionWrite  Action = "write"
	ActionDelete Action = "delete"
	// ActionUpload is a step of an upload before its commit, which is an ActionWrite.
	ActionUpload Action = "upload"
	ActionExpire Action = "expire"
	// ActionConnect is a connection or a request of the Go client that did not get as far as its handler.
	ActionConnect Action = "connect"

	ActionRestore          Action = "restore"
	ActionPurge            Action = "purge"
	ActionPurgeReceipt     Action = "purge_receipt"
	ActionCreateBucket     Action = "create_bucket"
	ActionDeleteBucket     Action = "delete_bucket"
	ActionSetLifecycle     Action = "set_lifecycle"
	ActionSetCORS          Action = "set_cors"
	ActionSetBucket        Action = "set_bucket"
	ActionCloseBucket      Action = "close_bucket"
	ActionReopenBucket     Action = "reopen_bucket"
	ActionSetLegalHold     Action = "set_legal_hold"
	ActionReleaseLegalHold Action = "release_legal_hold"
	ActionJoinNode         Action = "join_node"
	ActionReloadNode       Action = "reload_node"
	ActionRenewCertificate Action = "renew_certificate"
	ActionRecover          Action = "recover"
	ActionDiscardRecords   Action = "discard_records"
	// ActionCopyCredentials is a read of the credentials by a second site.
	ActionCopyCredentials Action = "copy_credentials"
	// ActionListLegalHolds and ActionReadStatus are recorded only if they are denied.
	ActionListLegalHolds Action = "list_legal_holds"
	ActionReadStatus     Action = "read_status"
	// ActionGap says that records may be missing.
	ActionGap Action = "gap"
	// ActionUnknown replaces a name that a caller has made up, so that the actions stay few.
	ActionUnknown Action = "unknown_request"
)

// Actions lists the constants above, and the names of the requests of package control.
var Actions = []Action{
	ActionRead, ActionList, ActionWrite, ActionDelete, ActionUpload, ActionExpire, ActionConnect,
	ActionRestore, ActionPurge, ActionPurgeReceipt, ActionCreateBucket, ActionDeleteBucket, ActionCloseBucket, ActionReopenBucket, ActionSetLegalHold, ActionReleaseLegalHold, ActionSetLifecycle, ActionSetCORS, ActionSetBucket,
	ActionJoinNode, ActionReloadNode, ActionRenewCertificate, ActionRecover, ActionDiscardRecords, ActionCopyCredentials, ActionListLegalHolds, ActionReadStatus, ActionGap, ActionUnknown,
	"create_credential", "revoke_credential", "list_credentials", "change_settings", "finalize_upgrade", "confirm_time",
	"drain_node", "undrain_node", "remove_node", "hold_nodes", "start_rebalance", "cancel_rebalance", "fail_over", "reset_backup",
	"follow", "store_standby",
}

// IsAdministrative reports whether the action is not one on tiles.
func (a Action) IsAdministrative() bool {
	switch a {
	case ActionRead, ActionList, ActionWrite, ActionDelete, ActionUpload, ActionExpire, ActionConnect:
		return false
	}
	return true
}

// Outcome is how an action ended.
type Outcome string

// The outcomes. Only OutcomeOK and OutcomeUnknown can have had an effect.
const (
	OutcomeOK       Outcome = "ok"
	OutcomeUnknown  Outcome = "unknown"
	OutcomeNotFound Outcome = "not_found"
	OutcomeFailed   Outcome = "failed"
	OutcomeDenied   Outcome = "denied"
	// OutcomeUnauthenticated is a denial of a caller that has not proven its access key.
	OutcomeUnauthenticated Outcome = "unauthenticated"
)

func (o Outcome) mayHaveEffect() bool { return o == OutcomeOK || o == OutcomeUnknown }

// Protocol is how a caller sent and authenticated a request.
type Protocol string

// The protocols.
const (
	ProtocolS3        Protocol = "s3"
	ProtocolPresigned Protocol = "presigned"
	ProtocolToken     Protocol = "token"
	// ProtocolRPC is the Go client and the commands.
	ProtocolRPC Protocol = "rpc"
	// ProtocolNode is the cluster's own work.
	ProtocolNode Protocol = "node"
)

// Caller is who acted, and from where.
type Caller struct {
	AccessKey string   `json:"access_key,omitempty"`
	Subject   string   `json:"subject,omitempty"`
	Protocol  Protocol `json:"protocol"`
	// Source is the IP address of the connection, and ForwardedFor the last one in its X-Forwarded-For.
	Source       string `json:"source,omitempty"`
	ForwardedFor string `json:"forwarded_for,omitempty"`
	// AuthenticatedOwner becomes Record.Owner if the credential is revoked during the request. It is not encoded.
	AuthenticatedOwner string `json:"-"`
}

// NewRPCCaller returns the caller of an rpc.Request. An empty accessKey is a node.
func NewRPCCaller(accessKey, source string) Caller {
	if accessKey == "" {
		return Caller{Protocol: ProtocolNode, Source: source}
	}
	return Caller{AccessKey: accessKey, Protocol: ProtocolRPC, Source: source}
}

// Event is one action. Equal events share a Record.
type Event struct {
	Caller
	Action  Action  `json:"action"`
	Outcome Outcome `json:"outcome"`
	Bucket  string  `json:"bucket,omitempty"`
	// Slide is the result of GetSlide, the key of a large object, or with IsPrefix a key prefix.
	Slide    string `json:"slide,omitempty"`
	IsPrefix bool   `json:"is_prefix,omitempty"`
	// IsSummary marks events that exceeded a budget. They have a shorter Slide and no Detail, and with
	// an empty Bucket also no subject and no addresses.
	IsSummary bool `json:"is_summary,omitempty"`
	// Detail is the arguments of an administrative act, in JSON.
	Detail string `json:"-"`
	// Digests is empty until a purge shortens Slide. See redaction.go.
	Digests string `json:"-"`
}

// Record is the equal events of one node in one interval.
type Record struct {
	FirstAt time.Time         `json:"first_at"`
	LastAt  time.Time         `json:"last_at"`
	Node    clustermap.NodeID `json:"node"`
	// Owner is that of the credential at FirstAt.
	Owner string `json:"owner,omitempty"`
	Event
	// Count is the number of tiles, or of requests for an action that names none.
	Count int64 `json:"count"`
}

// GetSlide returns the slide of a key: its locality prefix. A Deep Zoom descriptor belongs to the slide that
// it describes, and a whole-slide file outside coordinate directories is its own.
func GetSlide(key string) string {
	localityPrefix := tile.GetLocalityPrefix(key)
	if extension := path.Ext(key); strings.EqualFold(extension, tile.DeepZoomExtension) {
		return tile.GetSlide(strings.TrimSuffix(key, extension) + tile.DeepZoomExtension)
	} else if tile.HasWholeSlideExtension(key) && !strings.Contains(key[len(localityPrefix):], "/") {
		return key
	}
	return localityPrefix
}
