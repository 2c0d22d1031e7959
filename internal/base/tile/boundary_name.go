package tile

import "strings"

// SplitBoundary is Split for a shard boundary, which may end before its name. It then returns empty strings.
func (k RoutingKey) SplitBoundary() (bucket, name string) {
	if len(k) <= hashLength || !strings.ContainsAny(string(k[hashLength:]), tileSeparator+catalogSeparator) {
		return "", ""
	}
	return k.Split()
}
