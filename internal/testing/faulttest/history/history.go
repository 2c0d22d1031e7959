// Package history checks a record of client operations against Stripeseal's promises. It does no
// I/O, and it depends on no part of the product.
//
// A record covers one bucket that was empty at its start. All times come from one monotonic clock.
// A batch is recorded as one Operation for each key.
package history

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"time"
)

// Kind is the type of an Operation.
type Kind string

// The kinds of Operation. A purge has no visible effect, so only CheckAvailability considers it.
const (
	Put          Kind = "put"
	Delete       Kind = "delete"
	Get          Kind = "get"
	Head         Kind = "head"
	List         Kind = "list"
	DeletePrefix Kind = "delete_prefix"
	Purge        Kind = "purge"
)

// Outcome is the class of a reply.
type Outcome string

const (
	// OK is a successful reply.
	OK Outcome = "ok"
	// NotFound is the reply to a read, or to a write with IfValue, if the tile does not exist.
	NotFound Outcome = "not_found"
	// ConditionFailed means that the write's condition did not hold, and that it had no effect.
	ConditionFailed Outcome = "condition_failed"
	// Refused means that the operation had no effect. A refused DeletePrefix may be partial.
	Refused Outcome = "refused"
	// Unknown is an unknown outcome, a timeout or a broken connection. The write may be applied at
	// any time, but never after a write that was called after its Return.
	Unknown Outcome = "unknown"
	// Unexpected is any reply that the documentation does not permit. It is a violation.
	Unexpected Outcome = "unexpected"
)

// Value identifies the content of a tile by the first 8 bytes of its MD5.
type Value uint64

// Absent is the Value of a tile that does not exist.
const Absent Value = 0

// HashContent returns the Value of content.
func HashContent(content []byte) Value { return ConvertMD5(md5.Sum(content)) }

// ConvertMD5 returns the Value of the content that has the given MD5.
func ConvertMD5(digest [md5.Size]byte) Value { return Value(binary.BigEndian.Uint64(digest[:])) }

// Operation is one request and its reply.
type Operation struct {
	Kind Kind `json:"kind"`
	// Key is a prefix for List, DeletePrefix and Purge.
	Key string `json:"key"`
	// Value and Size describe the content that a Put sent, or that a Get or a Head returned. The
	// check is strongest if no two puts of a key have the same Value.
	Value Value `json:"value,omitempty"`
	Size  int   `json:"size,omitempty"`
	// IfAbsent and IfValue are the condition of a Put or a Delete. The zero values always hold.
	IfAbsent bool  `json:"if_absent,omitempty"`
	IfValue  Value `json:"if_value,omitempty"`
	// Page is set for a successful List.
	Page *Page `json:"page,omitempty"`

	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	// Call is a time before the request was sent. Return is a time after the reply arrived, or
	// after the caller closed its connection. Operations with equal times are concurrent.
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`

	// API names the client call, for reports.
	API string `json:"api,omitempty"`
	// Gateway is the ID, from 1, of the node that served an S3 request, or 0 for the Go client.
	Gateway int `json:"gateway,omitempty"`
	// IsCanceled reports that a deliberately short timeout ended the operation.
	IsCanceled bool `json:"is_canceled,omitempty"`
}

// Page is the request parameters and the reply of one List.
type Page struct {
	StartAfter     string   `json:"start_after,omitempty"`
	Delimiter      string   `json:"delimiter,omitempty"`
	Entries        []Entry  `json:"entries,omitempty"`
	CommonPrefixes []string `json:"common_prefixes,omitempty"`
	IsTruncated    bool     `json:"is_truncated,omitempty"`
}

// Entry is one tile of a Page.
type Entry struct {
	Key   string `json:"key"`
	Value Value  `json:"value"`
	Size  int    `json:"size"`
}

func (o Operation) String() string {
	text := fmt.Sprintf("[%v, %v] %s %q", o.Call, o.Return, o.Kind, o.Key)
	if o.Value != Absent {
		text += fmt.Sprintf(" value=%016x size=%d", o.Value, o.Size)
	}
	if o.IfAbsent {
		text += " if_absent"
	}
	if o.IfValue != Absent {
		text += fmt.Sprintf(" if_value=%016x", o.IfValue)
	}
	return text + fmt.Sprintf(" api=%s gateway=%d: %s %s", o.API, o.Gateway, o.Outcome, o.Error)
}

// Rule names the way in which a record is wrong.
type Rule string

// The rules of Check and CheckFinalState.
const (
	// WrongContent is a read or a listing of content that no put sent to that key.
	WrongContent Rule = "wrong_content"
	// RejectedWriteApplied is a read of a put that was refused or whose condition failed.
	RejectedWriteApplied Rule = "rejected_write_applied"
	// FalseNotFound is a read or a listing that lacks a tile that exists.
	FalseNotFound Rule = "false_not_found"
	// StaleValue is a read or a listing of a value that was overwritten or deleted.
	StaleValue Rule = "stale_value"
	// WrongCondition is a conditional write whose outcome contradicts the tile's state.
	WrongCondition Rule = "wrong_condition"
	// MalformedListing is a page that is out of byte order or outside the requested range.
	MalformedListing Rule = "malformed_listing"
	// UnexpectedReply is an outcome that the documentation does not permit for the operation.
	UnexpectedReply Rule = "unexpected_reply"
	// Inconclusive means that the linearizability search of a key timed out.
	Inconclusive Rule = "inconclusive"
	// MissingFinalRead is a key without a successful Get after the last write.
	MissingFinalRead Rule = "missing_final_read"
	// WrongLiveBytes means that live_bytes differs from the total size of the final reads.
	WrongLiveBytes Rule = "wrong_live_bytes"
)

// Violation is one broken promise.
type Violation struct {
	Rule   Rule
	Key    string
	Detail string
}

func (v Violation) String() string { return fmt.Sprintf("%s: key %q: %s", v.Rule, v.Key, v.Detail) }
