// Package tile defines what is stored for a tile, and the routing key that assigns it to a shard.
package tile

import (
	"encoding/binary"
	"encoding/hex"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// MaxKeyLength is the limit of a key, in bytes.
	MaxKeyLength = 1024
	// MaxSize is the limit of a tile's content. clustermap.Settings can lower it.
	MaxSize = 4 << 20
	// MaxAttributesSize is the limit of a tile's encoded Attributes.
	MaxAttributesSize = 8 << 10

	hashLength          = 8
	maxCoordinateLength = 4
	tileSeparator       = "\x00"
	catalogSeparator    = "\x01"
)

// RoutingKey orders the keys of all buckets. Shards own ranges of it. It is part of the stored
// format: an 8-byte big-endian XXH3 hash, the bucket name, a separator byte, and a key.
type RoutingKey string

// GetLocalityPrefix returns the directory of key without its trailing coordinate directories (up
// to 4 digits, or "c"). The first directory is never removed. Tiles with equal locality prefixes
// are adjacent in routing key order and share segments.
func GetLocalityPrefix(key string) string {
	prefix := key[:strings.LastIndexByte(key, '/')+1]
	for prefix != "" {
		parentLength := strings.LastIndexByte(prefix[:len(prefix)-1], '/') + 1
		if parentLength == 0 || !isCoordinate(prefix[parentLength:len(prefix)-1]) {
			break
		}
		prefix = prefix[:parentLength]
	}
	return prefix
}

func isCoordinate(name string) bool {
	if name == "" || len(name) > maxCoordinateLength {
		return false
	}
	for index := range len(name) {
		if name[index] < '0' || name[index] > '9' {
			return name == "c"
		}
	}
	return true
}

func buildRoutingKey(bucket, separator, hashedPrefix, key string) RoutingKey {
	buffer := make([]byte, hashLength, 256)
	buffer = append(append(append(buffer, bucket...), separator...), hashedPrefix...)
	binary.BigEndian.PutUint64(buffer, xxh3.Hash(buffer[hashLength:]))
	return RoutingKey(append(buffer[:len(buffer)-len(hashedPrefix)], key...))
}

// NewRoutingKey returns the routing key of a tile.
func NewRoutingKey(bucket, key string) RoutingKey {
	return NewPositionKey(bucket, GetLocalityPrefix(key), key)
}

// NewPositionKey returns the position of an arbitrary key among the tiles of localityPrefix.
func NewPositionKey(bucket, localityPrefix, key string) RoutingKey {
	return buildRoutingKey(bucket, tileSeparator, localityPrefix, key)
}

// NewCatalogKey returns the routing key of the catalog record of localityPrefix. The records of
// one bucket are adjacent and in byte order.
func NewCatalogKey(bucket, localityPrefix string) RoutingKey {
	return buildRoutingKey(bucket, catalogSeparator, "", localityPrefix)
}

// Split returns the bucket and the key (or the catalog record's locality prefix).
func (k RoutingKey) Split() (bucket, key string) {
	index := k.findSeparator()
	return string(k[hashLength:index]), string(k[index+1:])
}

// GetHashPrefix returns as much of the hash as k has. k may be a bound of a Range.
func (k RoutingKey) GetHashPrefix() RoutingKey { return k[:min(len(k), hashLength)] }

// IsCatalog reports whether the key is that of a catalog record.
func (k RoutingKey) IsCatalog() bool { return k.hasSeparator(catalogSeparator) }

// GetLocality returns the routing key's first bytes, up to the end of its locality prefix.
func (k RoutingKey) GetLocality() RoutingKey {
	_, key := k.Split()
	return k[:len(k)-len(key)+len(GetLocalityPrefix(key))]
}

// GetPrefixEnd returns the least string above all strings that start with prefix, or "" if none.
func GetPrefixEnd[T ~string](prefix T) T {
	for length := len(prefix); length > 0; length-- {
		if last := prefix[length-1]; last != 0xff {
			return prefix[:length-1] + T([]byte{last + 1})
		}
	}
	return ""
}

// Range is the routing keys from Start up to but excluding End. An empty End is unbounded.
type Range struct {
	Start RoutingKey
	End   RoutingKey
}

// Contains reports whether key is in the range.
func (r Range) Contains(key RoutingKey) bool { return key >= r.Start && (r.End == "" || key < r.End) }

// Overlaps reports whether the ranges, of which neither is empty, have a key in common.
func (r Range) Overlaps(other Range) bool { return r.Contains(other.Start) || other.Contains(r.Start) }

// MarshalText implements encoding.TextMarshaler, because a routing key is not valid UTF-8.
func (k RoutingKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(k)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *RoutingKey) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	*k = RoutingKey(decoded)
	return err
}
