package tile

import "strings"

// A version key names a former state of a tile's key. It is the routing key of that tile with versionSeparator after
// the bucket, each NUL of the key escaped, versionKeyEnd, and the version's ID. So the versions of one key are adjacent,
// and keys have the order of their tiles. A version belongs to the shard of its tile. No request can name one, because
// a bucket name has only printable bytes.
const (
	versionSeparator = "\x02"
	escapedNUL       = "\x00\xff"
	versionKeyEnd    = "\x00\x00"
)

// findSeparator returns the index of the byte after the bucket, or -1. k may be a bound of a Range.
func (k RoutingKey) findSeparator() int {
	for index := hashLength; index < len(k); index++ {
		if k[index] <= versionSeparator[0] {
			return index
		}
	}
	return -1
}

func (k RoutingKey) hasSeparator(separator string) bool {
	index := k.findSeparator()
	return index >= 0 && k[index] == separator[0]
}

func escapeNULs(key string) string { return strings.ReplaceAll(key, "\x00", escapedNUL) }

// NewVersionKey returns the key of the version id of the tile key.
func NewVersionKey(key RoutingKey, id string) RoutingKey {
	index := key.findSeparator()
	return key[:index] + versionSeparator + RoutingKey(escapeNULs(string(key[index+1:]))) + versionKeyEnd + RoutingKey(id)
}

// IsVersion reports whether the key is a version key.
func (k RoutingKey) IsVersion() bool { return k.hasSeparator(versionSeparator) }

// SplitVersion returns the arguments of NewVersionKey. It returns any other key unchanged, with an empty id.
func (k RoutingKey) SplitVersion() (key RoutingKey, id string) {
	if !k.IsVersion() {
		return k, ""
	}
	index := k.findSeparator()
	escaped, id, _ := strings.Cut(string(k[index+1:]), versionKeyEnd)
	return k[:index] + tileSeparator + RoutingKey(strings.ReplaceAll(escaped, escapedNUL, "\x00")), id
}

// GetTileKey returns the first result of SplitVersion.
func (k RoutingKey) GetTileKey() RoutingKey {
	key, _ := k.SplitVersion()
	return key
}

// GetVersionBound converts a bound of a Range. A version key is below the result if its tile's key is below bound.
func GetVersionBound(bound RoutingKey) RoutingKey {
	switch index := bound.findSeparator(); {
	case index < 0:
		return bound
	case bound[index] == tileSeparator[0]:
		return bound[:index] + versionSeparator + RoutingKey(escapeNULs(string(bound[index+1:])))
	default:
		return bound[:index] + GetPrefixEnd(RoutingKey(versionSeparator))
	}
}

// GetKeyRange returns the range that has only key.
func GetKeyRange(key RoutingKey) Range { return Range{Start: key, End: key + "\x00"} }

// ToVersionPrefixes converts the result of NewRoutingPrefixSet to a set that selects the versions of its tiles.
func (s PrefixSet) ToVersionPrefixes() PrefixSet {
	var converted []string
	hash := NewRoutingKey("", "").GetHashPrefix()
	for _, prefix := range s {
		if key := hash + RoutingKey(prefix); !key.IsCatalog() {
			converted = append(converted, GetVersionBound(key).TrimHash())
		}
	}
	return NewPrefixSet(converted...)
}
