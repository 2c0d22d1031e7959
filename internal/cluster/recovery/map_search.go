package recovery

import (
	"errors"
	"maps"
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
	// Every running node receives each version, so a majority of the nodes outweighs an unreadable checkpoint.
	nodes := answers.clusterMap.Nodes
	if serving := slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool { return !answers.isServing(node.ID) }); 2*len(serving) > len(nodes) {
		return false, nil
	}
	return false, errors.Join(err, answers.checkHiddenMap(inventory, countBlankMachines(inventory)))
}

// checkHiddenMap sets mapProblem if the newest checkpoint of the map may be readable only with disks that were not searched.
func (s *survey) checkHiddenMap(inventory *checkpoint.Inventory, blankCount int) error {
	newest, incomplete, err := inventory.SearchHeads(checkpoint.MapKeys)
	copies := s.collectCopies()
	own := copies[checkpoint.MapShard]
	hasEvidence := incomplete != nil && (len(own) == 0 || !own[0].HasState || own[0].isBehind(incomplete))
	hasRunningNode := slices.ContainsFunc(slices.Concat(slices.Collect(maps.Values(copies))...), hasRunWithLeader)
	unlisted := s.listUnlisted(inventory)
	isConclusive := incomplete == nil && len(unlisted)+blankCount < checkpoint.MinPartWidth && s.listsEveryLaterHead(inventory, newest)
	s.mapProblem = s.describeUnsearchedNodes(unlisted, blankCount+countNewerDisks(inventory, newest), hasEvidence || !hasRunningNode && !isConclusive)
	return err
}
