package control

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
)

const (
	// maxNodeCount does not count removed nodes.
	maxNodeCount = 2048
	// maxAccessSize limits the encoded accessRecord, and all bucket pages together.
	maxAccessSize = 1 << 20
	// Below exactFillPercent, a node's FillPercent changes only by fillStep or more.
	exactFillPercent = 90
	fillStep         = 3
)

var (
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`)
	accessKeyPattern  = regexp.MustCompile(`^[A-Za-z0-9_-]{3,128}$`)

	allVerbs = []clustermap.Verb{clustermap.VerbRead, clustermap.VerbList, clustermap.VerbWrite, clustermap.VerbDelete, clustermap.VerbAdmin, clustermap.VerbMonitor}
)

func newInvalidError(format string, arguments ...any) error {
	return protocol.NewError(protocol.StatusInvalid, format, arguments...)
}

// Location is the part of a node's record that comes from its configuration.
type Location struct {
	Address    string `json:"address"`
	S3Endpoint string `json:"s3_endpoint,omitempty"`
	Rack       string `json:"rack,omitempty"`
}

func (l Location) copyTo(node *clustermap.Node) {
	node.Address, node.S3Endpoint = l.Address, l.S3Endpoint
	// The spelling that clustermap.UnifyRacks has chosen stays.
	if !clustermap.IsSameRack(node.Rack, l.Rack) {
		node.Rack = l.Rack
	}
}

// planNodeState returns node as its last heartbeat describes it, or as down or lost after silence.
// last is nil if the leader has received no heartbeat of the node's incarnation.
func planNodeState(node clustermap.Node, last *heartbeat, silence time.Duration, settings clustermap.Settings) clustermap.Node {
	switch {
	case node.State == clustermap.NodeRemoved:
	case silence-downTimeout >= settings.RepairDelay && node.HoldTime == 0:
		node.State = clustermap.NodeLost
	case silence >= downTimeout:
		if node.State == clustermap.NodeUp {
			node.State = clustermap.NodeDown
		}
	case last != nil && last.Incarnation == node.Incarnation:
		last.copyTo(&node)
		node.State, node.StorageEpoch, node.IsRebuilding = clustermap.NodeUp, last.StorageEpoch, last.IsRebuilding
		node.CapacityBytes, node.IsFileSystemFull = last.CapacityBytes, last.IsFileSystemFull
		node.CheckpointQuotaBytes = last.CheckpointQuotaBytes
		if max(last.FillPercent-node.FillPercent, node.FillPercent-last.FillPercent) >= fillStep || max(last.FillPercent, node.FillPercent) >= exactFillPercent {
			node.FillPercent = last.FillPercent
		}
	}
	return node
}

// cloneMap is maps.Clone with a result that is never nil.
func cloneMap[V any](original map[string]V) map[string]V {
	if original == nil {
		return map[string]V{}
	}
	return maps.Clone(original)
}

func planAccess(current *state, access accessRecord) (*delta, error) {
	encoded, err := json.Marshal(access)
	if err != nil {
		return nil, newInvalidError("encode buckets and credentials: %v", err)
	}
	if len(encoded) > maxAccessSize {
		return nil, newInvalidError("buckets and credentials would take %d bytes, above the limit of %d", len(encoded), maxAccessSize)
	}
	changes := current.newDelta()
	changes.setAccess(access)
	return changes, nil
}

func planAdminChange(current *state, request *AdminRequest, now time.Time) (*delta, error) {
	switch request.Action {
	case DrainNode, UndrainNode, RemoveNode:
		if id := request.Node; request.CheckedVersion != 0 && current.GetNode(id) != nil && current.nodeRecords[id-1].HealthVersion > request.CheckedVersion {
			return nil, newInvalidError("node %d has changed since it was checked; run the command again", id)
		}
		return planNodeChange(current, request.Action, request.Node)
	case CreateCredential:
		return planCredentialCreation(current, request.AccessKey, request.Credential)
	case RevokeCredential:
		return planCredentialRevocation(current, request.AccessKey, now)
	case HoldNodes:
		return planHold(current, request.Nodes, request.HoldTime)
	case ChangeSettings:
		return planSettings(current, request.Settings)
	case StartRebalance:
		return planRebalanceStart(current, request.Goal, request.PlannedBytes)
	case CancelRebalance:
		return planRebalanceCancel(current)
	case ListCredentials:
		return current.newDelta(), nil
	}
	return nil, newInvalidError("admin action %q is unknown", request.Action)
}

func planNodeChange(current *state, action AdminAction, id clustermap.NodeID) (*delta, error) {
	if node := current.GetNode(id); node == nil || node.State == clustermap.NodeRemoved {
		return nil, newInvalidError("the cluster has no node with ID %d", id)
	}
	remainingCount := clustermap.CountStorageNodes(current.Nodes, id)
	if action != UndrainNode && remainingCount < clustermap.VoterCount {
		return nil, newInvalidError("without node %d the cluster would have %d nodes that can store chunks, below the minimum of %d; add a node first", id, remainingCount, clustermap.VoterCount)
	}
	record := current.nodeRecords[id-1]
	// Only the drain that ends the seals is refused, so that a failing machine can leave a full cluster.
	if count := stripe.CountNodesWithSpace(current.Nodes, chunkstore.FullPercent, id); action == DrainNode && current.GetNode(id).State == clustermap.NodeUp &&
		count < clustermap.VoterCount && stripe.CountNodesWithSpace(current.Nodes, chunkstore.FullPercent) >= clustermap.VoterCount {
		return nil, newInvalidError("without node %d the cluster would have %d nodes that are not full, but a seal needs %d; add capacity or delete tiles first", id, count, clustermap.VoterCount)
	}
	record.IsDraining = action == DrainNode
	if action == RemoveNode {
		record.State = clustermap.NodeRemoved
	}
	changes := current.newDelta()
	changes.setNode(record)
	return changes, nil
}

func validateCredential(accessKey string, credential clustermap.Credential) error {
	const minSecretLength = 16
	knownVerbs := append(slices.Clone(allVerbs), clustermap.VerbCreate, clustermap.VerbAudit, clustermap.VerbImport, clustermap.VerbBackup, clustermap.VerbSecrets)
	switch {
	case !accessKeyPattern.MatchString(accessKey):
		return newInvalidError("access key does not match %v", accessKeyPattern)
	case len(credential.SecretKey) < minSecretLength:
		return newInvalidError("secret key has %d characters, below the minimum of %d", len(credential.SecretKey), minSecretLength)
	case len(credential.Verbs) == 0 || slices.ContainsFunc(credential.Verbs, func(verb clustermap.Verb) bool { return !slices.Contains(knownVerbs, verb) }):
		return newInvalidError("verbs %v must be one or more of %v", credential.Verbs, knownVerbs)
	case credential.Bucket != "" && !bucketNamePattern.MatchString(credential.Bucket):
		return newInvalidError("bucket name %q does not match %v", credential.Bucket, bucketNamePattern)
	}
	return nil
}

func validateReadLimits(credential clustermap.Credential) error {
	const maxReadRate = 1_000_000_000
	class := credential.ReadClass
	switch {
	case class != clustermap.ReadClassAuto && class != clustermap.ReadClassInteractive && class != clustermap.ReadClassBulk:
		return newInvalidError("read class %q is unknown; expected interactive or bulk", class)
	case credential.ReadRate < 0 || credential.ReadRate > maxReadRate:
		return newInvalidError("read rate is %d; expected 1 to %d tiles per second", credential.ReadRate, maxReadRate)
	}
	return nil
}

func validateNewCredential(accessKey string, credential clustermap.Credential) error {
	return cmp.Or(validateCredential(accessKey, credential), validateReadLimits(credential), validateValidity(credential))
}

func planCredentialCreation(current *state, accessKey string, credential clustermap.Credential) (*delta, error) {
	if err := validateNewCredential(accessKey, credential); err != nil {
		return nil, err
	}
	for _, verb := range []clustermap.Verb{clustermap.VerbImport, clustermap.VerbBackup, clustermap.VerbSecrets} {
		if err := current.RequireLevel(clustermap.Level3, "the verb "+string(verb)); err != nil && slices.Contains(credential.Verbs, verb) {
			return nil, newInvalidError("%v", err)
		}
	}
	if _, exists := current.Credentials[accessKey]; exists {
		return nil, newInvalidError("access key %s already exists", accessKey)
	}
	access := current.access
	access.Credentials = cloneMap(access.Credentials)
	access.Credentials[accessKey] = limitTokenLifetime(credential)
	return planAccess(current, access)
}

func planCredentialRevocation(current *state, accessKey string, now time.Time) (*delta, error) {
	if _, exists := current.Credentials[accessKey]; !exists {
		return nil, newInvalidError("access key %s does not exist", accessKey)
	}
	access := current.access
	access.Credentials = cloneMap(access.Credentials)
	delete(access.Credentials, accessKey)
	revokeStandby(current, &access, accessKey, now)
	for _, credential := range access.Credentials {
		if credential.Allows(clustermap.VerbAdmin, "", "") && credential.ExpiresAt.IsZero() {
			return planAccess(current, access)
		}
	}
	return nil, newInvalidError("access key %s is the last cluster-wide admin credential without an expiry; create another first", accessKey)
}
