package clustermap

import (
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/tile"
)

// Bucket is a namespace of tiles. Routing keys contain its name.
type Bucket struct {
	CreatedAt time.Time       `json:"created_at"`
	Lifecycle []LifecycleRule `json:"lifecycle,omitempty"`
	// CORS is the S3 CORSConfiguration document, or empty.
	CORS string `json:"cors,omitempty"`
	// ClosedVersion, unless 0, is the map version since which puts wait for the outcome of a deletion.
	ClosedVersion uint64 `json:"closed_version,omitempty"`
	Quota         Quota  `json:"quota,omitzero"`
	// IsQuotaReached makes leaders refuse puts. The control leader sets it from the measured usage.
	IsQuotaReached bool   `json:"is_quota_reached,omitempty"`
	Backup         Backup `json:"backup,omitzero"`
	// HasWholeDirectories keeps the keys of the bucket out of new shard boundaries. Each directory and the catalog then get the
	// rate and the space of one shard, so it is off by default. See journal/decisions/names-in-boundaries.md.
	HasWholeDirectories bool `json:"has_whole_directories,omitempty"`
	// Policy is the committed one. A leader enforces that of LegalHolds.GetPolicy, which is ordered with its writes.
	Policy DeletionPolicy `json:"policy,omitzero"`
}

// LifecycleRule expires the tiles under Prefix that are older than Age, or all of them from Date.
type LifecycleRule struct {
	ID        string        `json:"id,omitempty"`
	IsEnabled bool          `json:"is_enabled"`
	Prefix    string        `json:"prefix,omitempty"`
	Age       time.Duration `json:"age,omitempty"`
	Date      time.Time     `json:"date,omitzero"`
	// HasTopLevelPrefix only makes S3 return the rule as it was set: with a Prefix, and no Filter.
	HasTopLevelPrefix bool `json:"has_top_level_prefix,omitempty"`
}

// Verb is a class of operations that a credential can be limited to.
type Verb string

// The verbs. VerbCreate is VerbWrite without overwrites.
// VerbAdmin covers buckets, credentials, nodes, status and purge. VerbMonitor covers only
// the metrics and the status page, and VerbAudit only queries of the audit log. VerbImport is described at MayImport.
const (
	VerbRead    Verb = "read"
	VerbList    Verb = "list"
	VerbWrite   Verb = "write"
	VerbCreate  Verb = "create"
	VerbDelete  Verb = "delete"
	VerbAdmin   Verb = "admin"
	VerbMonitor Verb = "monitor"
	VerbAudit   Verb = "audit"
	VerbImport  Verb = "import"
	// VerbBackup reads a bucket's settings and legal holds. VerbSecrets adds the credentials that MayBeCopied, and no other verb implies it.
	VerbBackup  Verb = "backup"
	VerbSecrets Verb = "secrets"
)

// ReadClass is the priority of a credential's reads at the disks.
type ReadClass string

// The classes. With ReadClassAuto, viewports are interactive and other reads are bulk.
const (
	ReadClassAuto        ReadClass = ""
	ReadClassInteractive ReadClass = "interactive"
	ReadClassBulk        ReadClass = "bulk"
)

// Credential is a secret key and its scope.
type Credential struct {
	SecretKey string `json:"secret_key"`
	Verbs     []Verb `json:"verbs"`
	// Bucket limits the credential to one bucket, unless it is empty.
	Bucket string `json:"bucket,omitempty"`
	// Prefix limits the credential to the keys that it selects as a tile.Scope.
	Prefix    string    `json:"prefix,omitempty"`
	ReadClass ReadClass `json:"read_class,omitempty"`
	// ReadRate limits the tiles read per second in the whole cluster, unless it is 0.
	ReadRate int64 `json:"read_rate,omitempty"`
	// Owner names the person or program that uses the credential.
	Owner string `json:"owner,omitempty"`
	// ExpiresAt, unless zero, is the cluster time from which the credential is refused.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// MaxTokenLifetime, unless 0, limits the time until the expiry of a token or a presigned URL.
	MaxTokenLifetime time.Duration `json:"max_token_lifetime,omitempty"`
}

// DefaultMaxTokenLifetime is the MaxTokenLifetime of a credential that is created without one.
const DefaultMaxTokenLifetime = 7 * 24 * time.Hour

// StaleCredentialsMessage explains the refusal of a node that may have missed a revocation.
const StaleCredentialsMessage = "the node cannot check for revoked credentials: it reaches neither the control group nor half of the nodes, or its SSD hangs"

// IsExpired calls getTime only if the credential has an expiry.
func (c *Credential) IsExpired(getTime func() time.Time) bool {
	return !c.ExpiresAt.IsZero() && !getTime().Before(c.ExpiresAt)
}

// IsCreateOnly reports whether the writes that Allows permits must not replace a tile.
func (c *Credential) IsCreateOnly() bool {
	return slices.Contains(c.Verbs, VerbCreate) && !slices.Contains(c.Verbs, VerbWrite)
}

// Allows reports whether the scope includes verb on key.
// Cluster-wide operations pass an empty bucket and key.
func (c *Credential) Allows(verb Verb, bucket, key string) bool {
	if tile.GetOwnerBucket(bucket) == tile.AuditBucket {
		return (verb == VerbRead || verb == VerbList) && c.MayReadAuditLog()
	}
	if tile.IsInternalBucket(bucket) {
		return c.allowsInternal(verb, bucket, key)
	}
	hasVerb := slices.Contains(c.Verbs, verb) || verb == VerbWrite && c.IsCreateOnly()
	return hasVerb && (c.Bucket == "" || c.Bucket == bucket) && tile.Scope(c.Prefix).Contains(key)
}

// MayImport reports whether the credential may give the modification time of key, and learn what decides its expiry:
// the lifecycle rules, and the legal holds without their reasons.
func (c *Credential) MayImport(bucket, key string) bool {
	return c.Allows(VerbImport, bucket, key) || c.Allows(VerbAdmin, bucket, key)
}

// AllowsPrefix reports whether the scope includes verb on every key that starts with prefix.
func (c *Credential) AllowsPrefix(verb Verb, bucket, prefix string) bool {
	// An administrator lists the uploads of one key in order to purge it.
	if key, isOfOneKey := strings.CutSuffix(prefix, tile.UploadKeySeparator); isOfOneKey && verb == VerbList && tile.IsInternalBucket(bucket) && c.Allows(VerbAdmin, bucket, key) {
		return true
	}
	_, _, isOfOneUpload := tile.ParseUploadKey(prefix)
	isOfOneUpload = isOfOneUpload && tile.IsInternalBucket(bucket)
	return c.Allows(verb, bucket, prefix) && (isOfOneUpload || tile.Scope(c.Prefix).ContainsPrefix(prefix))
}

// allowsInternal applies the scope to the object that a key of an internal bucket belongs to. A writer
// also manages the uploads whose IDs it knows, and an administrator cleans up all. Neither may read pieces.
// Leaders also protect the pieces that an object refers to, from every credential.
func (c *Credential) allowsInternal(verb Verb, bucket, internalKey string) bool {
	owner := tile.GetOwnerBucket(bucket)
	key, _, isOfOneUpload := tile.ParseUploadKey(internalKey)
	if !isOfOneUpload {
		key = internalKey
	}
	switch {
	case tile.IsInternalBucket(owner):
		return false
	case verb == VerbWrite:
		return isOfOneUpload && c.Allows(verb, owner, key)
	case verb == VerbAdmin, verb == VerbImport, verb == VerbRead && bucket == owner+tile.PiecesSuffix:
		return c.Allows(verb, owner, key)
	}
	return c.Allows(verb, owner, key) || c.Allows(VerbAdmin, owner, key) || isOfOneUpload && c.Allows(VerbWrite, owner, key)
}
