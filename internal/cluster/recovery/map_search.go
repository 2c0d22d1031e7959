package recovery

import (
	"errors"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/storage/checkpoint"
)

// fetchStoredMap installs the newest map of a checkpoint or a set-aside state, since the surviving nodes may have been
// stopped for long. It reports whether that map is newer than theirs.
func (s *Service) fetchStoredMap(answers *survey, finder checkpoint.Finder) (isNewer bool, err error) {
	inventory, err := finder.ListChunks(checkpoint.MapShard)
	if err != nil {
		return false, err
	}
	newest, _, err := findSetAsideMap(finder, s.Identity.ClusterID, nil)
	if err != nil {
		return false, err
	}
	content, _, err := inventory.ReadMap(s.ListNodeSecrets())
	if err != nil && !errors.Is(err, checkpoint.ErrWrongSecret) {
		return false, err
	}
	if content != nil {
		imported, err := control.ImportMap(content, nil)
		if err != nil {
			return false, err
		}
		newest = selectNewerMap(imported, newest)
	}
	if newest != nil && newest.GetMap().Version > answers.clusterMap.Version {
		return true, s.Agent.InstallMap(newest)
	}
	answers.mapUnlisted = answers.listUnlisted(inventory)
	// Every running node receives each version, so a majority of the nodes outweighs an unreadable checkpoint.
	nodes := answers.clusterMap.Nodes
	if serving := slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool { return !answers.isServing(node.ID) }); 2*len(serving) > len(nodes) {
		return false, nil
	}
	return false, err
}
