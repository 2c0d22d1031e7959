package jobs

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// replaceForbiddenStarts moves each of starts that clusterMap does not permit to an edge of its hash, or drops it if
// neither edge divides keys. The result is ascending. It is empty only if all keys have one hash.
func replaceForbiddenStarts(clusterMap *clustermap.Map, keys tile.Range, starts []tile.RoutingKey) (permitted []tile.RoutingKey) {
	for _, start := range starts {
		candidates := []tile.RoutingKey{start}
		if hash := start.GetHashPrefix(); !clusterMap.PermitsBoundary(start) {
			candidates = []tile.RoutingKey{tile.GetPrefixEnd(hash), hash}
		}
		if index := slices.IndexFunc(candidates, func(key tile.RoutingKey) bool { return key > keys.Start && keys.Contains(key) }); index >= 0 {
			permitted = append(permitted, candidates[index])
		}
	}
	slices.Sort(permitted)
	return slices.Compact(permitted)
}
