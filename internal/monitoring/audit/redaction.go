package audit

import (
	"crypto/sha256"
	"slices"
	"strings"
)

// A purge replaces the part of a name beyond its prefix with digests: one for each directory that ends
// there, and last one for the whole name. A query that knows the name still finds the record.
const (
	digestSize = 6
	// maxDigestCount bounds the growth of a batch. The deepest directories of a longer name get no digest.
	maxDigestCount = 12
)

func computeDigest(bucket, name string) string {
	digest := sha256.Sum256([]byte(bucket + "/" + name))
	return string(digest[:digestSize])
}

// IsPurged reports whether Slide is only the prefix of a purge, in place of a longer name.
func (e *Event) IsPurged() bool { return e.Digests != "" }

// GetNameDigest returns the digest of the whole name of a purged event.
func (e *Event) GetNameDigest() []byte { return []byte(e.Digests[len(e.Digests)-digestSize:]) }

// HasName reports whether name is Slide, or was before a purge.
func (e *Event) HasName(name string) bool {
	if !e.IsPurged() {
		return e.Slide == name
	}
	return strings.HasSuffix(e.Digests, computeDigest(e.Bucket, name))
}

// WasInDirectory reports whether a purge has removed directory from the name.
func (e *Event) WasInDirectory(directory string) bool {
	expected := computeDigest(e.Bucket, directory)
	for digest := range slices.Chunk([]byte(e.Digests), digestSize) {
		if string(digest) == expected {
			return true
		}
	}
	return false
}

// redact shortens Slide to prefixLength bytes.
func (e *Event) redact(prefixLength int) {
	var digests string
	for length := prefixLength + 1; length <= len(e.Slide); length++ {
		if e.Slide[length-1] == '/' || length == len(e.Slide) && !e.IsPurged() {
			digests += computeDigest(e.Bucket, e.Slide[:length])
		}
	}
	digests += e.Digests
	last := len(digests) - digestSize
	e.Slide, e.Digests = e.Slide[:prefixLength], digests[:min(last, (maxDigestCount-1)*digestSize)]+digests[last:]
}

// RedactBatch returns Batch.Data without the names in bucket that extend one of prefixes, and for which
// isDead is true. It returns nil if there is none.
// Every record, with its caller, times and count, stays.
func RedactBatch(
	data []byte, bucket string, prefixes []string, isDead func(prefix, name string) (bool, error),
) ([]byte, error) {
	stored, err := decodeStoredBatch(data)
	if err != nil {
		return nil, err
	}
	encoder, isChanged := newBatchEncoder(stored.node, stored.time), false
	for _, record := range stored.records {
		event, err := decodeEvent(record)
		prefix, isRedacted := "", false
		for rest := prefixes; err == nil && event.Bucket == bucket && len(rest) > 0 && !isRedacted; rest = rest[1:] {
			if prefix = rest[0]; len(event.Slide) > len(prefix) && strings.HasPrefix(event.Slide, prefix) {
				isRedacted, err = isDead(prefix, event.Slide)
			}
		}
		if err != nil {
			return nil, err
		}
		if isRedacted {
			event.redact(len(prefix))
			record.event, record.digests, isChanged = string(appendEvent(nil, &event)), event.Digests, true
		}
		encoder.addRecord(record)
	}
	if !isChanged {
		return nil, nil
	}
	if isCompressed(data) {
		return CompressBatch(encoder.data), nil
	}
	return encoder.data, nil
}
