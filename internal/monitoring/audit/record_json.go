package audit

import (
	"encoding/hex"
	"encoding/json"
	"errors"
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

// RedactJSON takes a line with the JSON of ToJSON, and shortens its slide to prefixLength bytes as a purge does.
func RedactJSON(line []byte, prefixLength int) ([]byte, error) {
	var fields map[string]json.RawMessage
	var name struct{ Bucket, Slide string }
	if err := errors.Join(json.Unmarshal(line, &fields), json.Unmarshal(line, &name)); err != nil {
		return nil, err
	}
	// A string can always be encoded.
	if fields["purged_name"] == nil {
		fields["purged_name"], _ = json.Marshal(hex.EncodeToString([]byte(computeDigest(name.Bucket, name.Slide))))
	}
	if fields["slide"], _ = json.Marshal(name.Slide[:prefixLength]); prefixLength == 0 {
		delete(fields, "slide")
	}
	redacted, err := json.Marshal(fields)
	return append(redacted, '\n'), err
}
