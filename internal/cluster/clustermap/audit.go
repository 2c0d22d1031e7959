package clustermap

import (
	"cmp"
	"time"

	"stripeseal/internal/base/tile"
)

// AuditMode selects what the audit log records.
type AuditMode string

// The modes. The empty one is AuditAll.
const (
	AuditAll AuditMode = "all"
	// AuditAdmin leaves out the actions on tiles. It saves at most 3% of CPU and SSD bytes, and keeps
	// the names of slides out of the log. It is for clusters without patient data; see journal/decisions/audit-log.md.
	AuditAdmin AuditMode = "admin"
)

const (
	// DefaultAuditRetention is how long the audit log keeps a record, unless the settings say otherwise.
	DefaultAuditRetention = 365 * 24 * time.Hour
	// MinAuditRetention keeps an administrator from removing the record of an act at once.
	MinAuditRetention = 24 * time.Hour
)

// GetAuditRetention returns how long the audit log keeps a record.
func (s Settings) GetAuditRetention() time.Duration {
	return cmp.Or(s.AuditRetention, DefaultAuditRetention)
}

// MayReadAuditLog reports whether the credential has VerbAudit or VerbAdmin for the whole cluster.
func (c *Credential) MayReadAuditLog() bool {
	return c.Allows(VerbAudit, "", "") || c.Allows(VerbAdmin, "", "")
}

// HasBucket reports whether name is one of Buckets, or the audit log at a level that has one.
func (m *Map) HasBucket(name string) bool {
	_, exists := m.Buckets[name]
	return exists || name == tile.AuditBucket
}
