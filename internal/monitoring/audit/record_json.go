package audit

import (
	"encoding/hex"
	"encoding/json"
)

// FormatPurgedName returns the digest of a name that a purge has removed, or "".
func (r *Record) FormatPurgedName() string {
	if !r.IsPurged() {
		return ""
	}
	return hex.EncodeToString(r.GetNameDigest())
}

// ToJSON returns the value whose JSON is the documented form of the record.
func (r *Record) ToJSON() any {
	return struct {
		*Record
		PurgedName string          `json:"purged_name,omitempty"`
		Detail     json.RawMessage `json:"detail,omitempty"`
	}{r, r.FormatPurgedName(), json.RawMessage(r.Detail)}
}
