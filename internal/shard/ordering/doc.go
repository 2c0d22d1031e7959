// Package ordering decides where a client's write takes effect among the other writes of its keys. It has one rule:
//
//	A write is applied only if no call that started after its caller could have given up has changed its keys.
//
// A write usually proves that with its fence, which the sequencer checks. A late write has only a fence from after its
// deadline, so the changes in between are looked up in the write history (late_write.go), and dated (times.go).
//
// A write that is not applied gets the result of an earlier attempt of its call (copies.go), or counts as applied just
// before a concurrent overwrite (conflict.go), or is refused. See docs/internals/write-history.md.
package ordering
