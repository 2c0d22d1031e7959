// Package auditlog stores the records of package audit as tiles of tile.AuditBucket, and queries them.
package auditlog

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// The key of a batch is DATE/HOUR/MINUTE/SECOND_FIRST_KIND_NODE_RANDOM. It starts with the time of the cut, so
// keys are in that order, and a day is one locality. FIRST is the Unix second of its earliest event.
const (
	keyTimeLayout = "2006-01-02/15/04/05"
	keyFieldCount = 5
)

// batchKind is the table of a Recorder that a batch is from.
type batchKind string

const (
	kindActs     batchKind = "acts"
	kindAccesses batchKind = "accesses"
)

func formatKeyTime(instant time.Time) string { return instant.UTC().Format(keyTimeLayout) }

func formatKey(cutAt, firstAt time.Time, kind batchKind, node clustermap.NodeID, random uint64) string {
	return fmt.Sprintf("%s_%d_%s_%d_%016x", formatKeyTime(cutAt), firstAt.Unix(), kind, node, random)
}

// GetEarlierKey returns a bound that is overlap before both the batch key and now. It is empty if key is not that of a batch.
func GetEarlierKey(key string, overlap time.Duration, now time.Time) string {
	parsed, err := parseKey(key)
	if err != nil {
		return ""
	}
	return min(formatKeyTime(parsed.cutAt.Add(-overlap)), formatKeyTime(now.Add(-overlap)))
}

// batchKey is the fields of a key. Its times are rounded down to seconds.
type batchKey struct {
	cutAt, firstAt time.Time
	kind           batchKind
	node           clustermap.NodeID
}

func parseKey(key string) (batchKey, error) {
	fields := strings.Split(key, "_")
	if len(fields) != keyFieldCount {
		return batchKey{}, fmt.Errorf("the key %q of the audit log has %d fields, expected %d", key, len(fields), keyFieldCount)
	}
	cutAt, cutError := time.Parse(keyTimeLayout, fields[0])
	seconds, firstError := strconv.ParseInt(fields[1], 10, 64)
	node, nodeError := strconv.ParseUint(fields[3], 10, 32)
	return batchKey{cutAt: cutAt, firstAt: time.Unix(seconds, 0).UTC(), kind: batchKind(fields[2]), node: clustermap.NodeID(node)}, errors.Join(cutError, firstError, nodeError)
}
