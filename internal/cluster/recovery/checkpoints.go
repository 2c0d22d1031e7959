package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/chunkstore"
	"stripeseal/internal/storage/kv"
)

const (
	// maxUnlistedCount is the number of nodes whose disks may be missing without hiding a whole stripe.
	maxUnlistedCount = 2
	// searchConcurrency limits the shards whose chunks are listed at a time.
	searchConcurrency = 16
)

// CheckpointSource is where a shard continues from if no node has its index.
type CheckpointSource struct {
	// Shard has written the checkpoint: the shard itself, or the one that it was split from.
	Shard clustermap.ShardID `json:"shard"`
	// Head is zero if there is no checkpoint, and the shard starts empty.
	Head checkpoint.PartID `json:"head,omitzero"`
	Time time.Time         `json:"time,omitzero"`
	// HasChunks means that the disks have segments of a shard without a checkpoint.
	HasChunks bool `json:"has_chunks,omitempty"`
}

func (c *CheckpointSource) isEmpty() bool { return c.Head == checkpoint.PartID{} }

// checkpointSearch is what the capacity disks have of one shard.
type checkpointSearch struct {
	source CheckpointSource
	// unlisted is the nodes that may have more chunks.
	unlisted []clustermap.NodeID
	// replacedCount is the sum of countBlankMachines and countNewerDisks.
	replacedCount int
	generation    clustermap.Generation
	// own is the manifest of source if the shard itself has written it.
	own *checkpoint.Manifest
	// incomplete is a later checkpoint of the shard that lacks chunks, or nil.
	incomplete *checkpoint.Manifest
	// isConclusive means that a later checkpoint than source would have a chunk on the searched disks, and none has.
	isConclusive bool
}

// isBehind reports whether a checkpoint, which may be nil, has entries that the copy lacks, which an old member's may for days.
func (c *Copy) isBehind(manifest *checkpoint.Manifest) bool {
	if manifest == nil {
		return false
	}
	if generation := clustermap.GetGeneration(manifest.Term); generation != c.GetGeneration() {
		return generation > c.GetGeneration()
	}
	if c.Last.Term < manifest.Term {
		// The later leader may have replaced the unapplied entries.
		return c.Applied.Index < manifest.Index || !manifest.HasRuns()
	}
	return c.Last.Index < manifest.Index
}

// listSearchedShards returns the data shards of plan, and the pending children in previous. A child with a quorum may
// be in a plan only once its parent is searched, so it must stay listed when that search is repeated.
func (s *survey) listSearchedShards(plan *Plan, previous []clustermap.ShardID) []clustermap.ShardID {
	shards := slices.DeleteFunc(plan.listShards(), isControl)
	for _, child := range s.clusterMap.PendingShards {
		if slices.Contains(previous, child.ID) && !slices.Contains(shards, child.ID) {
			shards = append(shards, child.ID)
		}
	}
	slices.Sort(shards)
	return shards
}

// searchCheckpoints searches the capacity disks for shards.
func (s *survey) searchCheckpoints(finder checkpoint.Finder, shards []clustermap.ShardID) error {
	searches, failures := make([]checkpointSearch, len(shards)), make([]error, len(shards))
	sched.RunLimited(finder.Scheduler, len(shards), searchConcurrency, func(index int) {
		searches[index], failures[index] = s.searchShard(&finder, s.clusterMap.GetShard(shards[index]))
	})
	s.searches, s.searchedAddresses = map[clustermap.ShardID]checkpointSearch{}, finder.Addresses
	for index, id := range shards {
		if failures[index] != nil {
			return fmt.Errorf("search the checkpoints of shard %d: %w", id, failures[index])
		}
		s.searches[id] = searches[index]
	}
	return nil
}

func (s *survey) searchShard(finder *checkpoint.Finder, record *clustermap.Shard) (checkpointSearch, error) {
	inventory, err := finder.ListChunks(record.ID)
	if err := cmp.Or(err, s.checkNodeCount(inventory)); err != nil {
		return checkpointSearch{}, err
	}
	// The child of a split at feature level 1 has tiles in the segments of a parent that the map does not name.
	hasSegments := inventory.GetLastSegmentTerm() > 0 || record.SplitFrom == 0 && len(record.BootstrapNodes) > 0
	search := checkpointSearch{
		source: CheckpointSource{Shard: record.ID, HasChunks: hasSegments}, unlisted: s.listUnlisted(inventory), generation: inventory.GetGeneration(),
	}
	hasIncomplete := false
	for candidate := record; ; candidate = s.clusterMap.GetShard(candidate.SplitFrom) {
		manifest, incomplete, err := inventory.SearchHeads(record.Range)
		// A checkpoint follows every seal, and a small one may be wholly on unlisted nodes.
		if term := inventory.GetLastSegmentTerm(); candidate == record && term > cmp.Or(incomplete, manifest, &checkpoint.Manifest{}).Term {
			incomplete = &checkpoint.Manifest{Term: term}
		}
		if hasIncomplete = hasIncomplete || incomplete != nil; candidate == record {
			search.incomplete = incomplete
		}
		search.replacedCount = countBlankMachines(inventory) + countNewerDisks(inventory, manifest)
		if manifest.HasRecords() {
			search.isConclusive = !hasIncomplete && s.listsEveryLaterHead(inventory, manifest)
			search.source = CheckpointSource{Shard: candidate.ID, Head: manifest.GetHead(), Time: time.UnixMilli(manifest.Time).UTC().Truncate(time.Second)}
		}
		if manifest.HasRecords() && candidate == record {
			search.own = manifest
		}
		if err != nil || manifest.HasRecords() || candidate.SplitFrom == 0 {
			return search, err
		}
		if inventory, err = finder.ListChunks(candidate.SplitFrom); err != nil {
			return search, err
		}
		search.source.HasChunks = search.source.HasChunks || inventory.GetLastSegmentTerm() > 0
	}
}

// checkNodeCount returns an error if the chunks prove that the cluster has nodes which neither the map nor the search has.
func (s *survey) checkNodeCount(inventory *checkpoint.Inventory) error {
	knownCount := len(s.clusterMap.Nodes)
	for _, listing := range inventory.Listings {
		if int(listing.NodeID) > len(s.clusterMap.Nodes) {
			knownCount++
		}
	}
	if minCount := inventory.GetMinNodeCount(); minCount > knownCount {
		return fmt.Errorf("the capacity disks have stripes of at least %d nodes, but only %d nodes are known, so the cluster map is outdated; "+
			"start all nodes, and list them in --nodes", minCount, knownCount)
	}
	return nil
}

// listUnlisted returns the nodes that are not removed, and of which the inventory may lack chunks.
func (s *survey) listUnlisted(inventory *checkpoint.Inventory) (unlisted []clustermap.NodeID) {
	isListed, isBlank := map[clustermap.NodeID]bool{}, map[string]bool{}
	for index, listing := range inventory.Listings {
		isBlank[inventory.Addresses[index]] = listing.NodeID == 0 && !listing.HasFailedDisk
		isListed[listing.NodeID] = !listing.HasFailedDisk && !listing.IsScanning
	}
	for _, node := range s.clusterMap.Nodes {
		// A machine without labels has replaced the one at its address.
		isComplete, isLabeled := isListed[node.ID]
		if node.State != clustermap.NodeRemoved && !isComplete && (isLabeled || !isBlank[node.Address]) {
			unlisted = append(unlisted, node.ID)
		}
	}
	return unlisted
}

// countBlankMachines counts the machines without labels. Those that they replace may have had the other chunks of a head on unlisted nodes.
func countBlankMachines(inventory *checkpoint.Inventory) (count int) {
	for _, listing := range inventory.Listings {
		if listing.NodeID == 0 && !listing.HasFailedDisk {
			count++
		}
	}
	return count
}

// countNewerDisks counts the listed nodes with a disk that may have been formatted after newest, which may be nil. The disk that
// it replaces may have had a chunk of a later head.
func countNewerDisks(inventory *checkpoint.Inventory, newest *checkpoint.Manifest) (count int) {
	// An earlier release marks no head as wide, and its labels have no FormatTime.
	mayBeOfEarlierRelease := newest.HasRuns() && !inventory.HasWideHead(newest)
	newest = cmp.Or(newest, &checkpoint.Manifest{})
	for _, listing := range inventory.Listings {
		mayBeNewer := listing.FormatTime > max(newest.Time, newest.MapTime) || mayBeOfEarlierRelease && listing.NodeID != 0
		if mayBeNewer && !listing.HasFailedDisk {
			count++
		}
	}
	return count
}

// listsEveryLaterHead reports whether inventory has a chunk of each head after that of newest, which may be nil. A head is
// narrower than checkpoint.MinPartWidth, and wholly on unlisted nodes, only if at most one listed node took chunks.
func (s *survey) listsEveryLaterHead(inventory *checkpoint.Inventory, newest *checkpoint.Manifest) bool {
	// That takes three more failures.
	const minWritableCount = 4
	writableCount := 0
	for _, listing := range inventory.Listings {
		node := s.clusterMap.GetNode(listing.NodeID)
		if node == nil {
			return false // The chunk may have been on the machine that this blank one replaces.
		}
		if node.State == clustermap.NodeUp && node.CanStoreChunks() && node.FillPercent < chunkstore.FullPercent && !listing.HasFailedDisk {
			writableCount++
		}
	}
	return inventory.HasWideHead(newest) && len(s.listUnlisted(inventory))+countNewerDisks(inventory, newest) < checkpoint.MinPartWidth && writableCount >= minWritableCount
}

// planFromCheckpoint gives group its source, or returns why it has none.
func (s *survey) planFromCheckpoint(group *Group, record clustermap.Shard) (problem string) {
	search, isSearched := s.searches[record.ID]
	if record.Parent != 0 {
		search.source = CheckpointSource{Shard: record.Parent} // The parent still has all of its tiles.
	}
	isAbandoned := slices.Contains(s.options.AbandonedShards, record.ID)
	switch {
	case !isSearched, !isAbandoned && search.source.HasChunks:
		return fmt.Sprintf("no node that serves has its index, and it has no readable checkpoint; start one of the nodes %v with its SSD, "+
			"or add --abandon-shard %d to discard all of its tiles", record.Nodes, record.ID)
	case search.source.isEmpty() && len(search.unlisted) > maxUnlistedCount:
		return "no node that serves has its index or a readable checkpoint; " + s.describeSearchRemedy(search.unlisted)
	case slices.Contains(s.options.RefusedShards, record.ID):
		return "the approved plan has no source for it; run the command again"
	}
	group.Checkpoint = &search.source
	if parent, isParentLost := s.searches[record.Parent]; isParentLost {
		search.source.Time = parent.source.Time
	} else if record.Parent != 0 {
		search.source.Time = s.time.UTC().Truncate(time.Second)
	}
	// The chunks may be of generations that the map has lost.
	group.Recovery = clustermap.Recovery{Generation: max(group.Recovery.Generation, search.generation+1), IntactUntil: search.source.Time, IsFromCheckpoint: true}
	return ""
}

// findHiddenCheckpoint returns a problem if a checkpoint that is newer than the source of group may be readable with the unlisted nodes.
func (s *survey) findHiddenCheckpoint(group *Group) (problem string) {
	if isControl(group.Shard) {
		return s.mapProblem
	}
	search := s.searches[group.Shard]
	if group.parent != 0 {
		return ""
	}
	mayBeOutdated := group.Checkpoint != nil || !slices.ContainsFunc(group.Copies, hasRunWithLeader) || group.Copies[0].isBehind(search.incomplete)
	// A running survivor may have been paused or cut off, and this many nodes can have a whole head of this release.
	mayBeOutdated = mayBeOutdated || len(search.unlisted) >= checkpoint.MinPartWidth
	return s.describeUnsearchedNodes(search.unlisted, search.replacedCount, mayBeOutdated && !search.isConclusive)
}

// hasRunWithLeader is false for a copy that may have been stopped for any time.
func hasRunWithLeader(surviving Copy) bool { return surviving.Age != nil }

func (s *survey) isAbandoned(id clustermap.NodeID) bool {
	return slices.Contains(s.options.AbandonedNodes, id)
}

// countMembers counts the nodes that are not removed.
func countMembers(current *clustermap.Map) int {
	return len(slices.DeleteFunc(slices.Clone(current.Nodes), func(node clustermap.Node) bool { return node.State == clustermap.NodeRemoved }))
}

// describeUnsearchedNodes returns a problem if the unlisted nodes can hide all surviving chunks of a checkpoint, and either are most
// nodes or the source mayBeOutdated.
func (s *survey) describeUnsearchedNodes(unlisted []clustermap.NodeID, replacedCount int, mayBeOutdated bool) (problem string) {
	unsearched := slices.DeleteFunc(slices.Clone(unlisted), s.isAbandoned)
	if len(unlisted)+replacedCount <= maxUnlistedCount || len(unsearched) == 0 || !mayBeOutdated && 2*len(unlisted) <= countMembers(s.clusterMap) {
		return ""
	}
	return fmt.Sprintf("it may have a newer checkpoint than the readable state; %s, "+
		"or add --abandon-node ID for each whose missing disks are destroyed", s.describeSearchRemedy(unsearched))
}

// describeSearchRemedy returns the steps after which all capacity disks of the unlisted nodes can be searched.
func (s *survey) describeSearchRemedy(unlisted []clustermap.NodeID) string {
	var stopped, running []clustermap.NodeID
	for _, id := range unlisted {
		if s.nodes[id-1].Incarnation == 0 {
			stopped = append(stopped, id)
		} else {
			running = append(running, id)
		}
	}
	var steps []string
	if len(stopped) > 0 {
		steps = append(steps, fmt.Sprintf("start the nodes %v with their capacity disks", stopped))
	}
	if len(running) > 0 {
		steps = append(steps, fmt.Sprintf("return the offline, failed or rebuilding capacity disks of the running nodes %v to service", running))
	}
	return strings.Join(steps, " and ")
}

// keepsPayloads reports whether the best copy is the source, or an earlier state of the same log.
func (g *Group) keepsPayloads() bool {
	source := g.Checkpoint
	return source == nil || source.Shard == g.Shard && !source.isEmpty() && len(g.Copies) > 0 && g.Copies[0].HasState &&
		g.Copies[0].GetGeneration() == clustermap.GetGeneration(source.Head.Term)
}

// restoreShard makes this node's replica the first of a new generation, from a checkpoint.
func (s *Service) restoreShard(bootstrap *clustermap.Map, request *forceRequest) error {
	source := request.Checkpoint
	restorer := &state.Restorer{Target: request.Group, Source: source.Shard, Ancestors: listAncestors(s.Agent.GetMap(), request.Group.ID)}
	if request.KeepsPayloads {
		readStore := s.Host.ReadStore
		if request.SetAside != "" {
			readStore = func(read func(kv.Reader) error) error { return s.SetAsideStates.ReadStore(request.SetAside, read) }
		}
		acquireLock(s.setAsideLock)
		err := readStore(restorer.LoadPayloadRecords)
		if s.setAsideLock.Release(1); err != nil {
			return err
		}
	}
	inventory, lastIndex := &checkpoint.Inventory{}, uint64(0)
	if !source.isEmpty() {
		finder := checkpoint.Finder{Scheduler: s.Scheduler, Transport: s.Transport, Addresses: request.Addresses, ClusterID: s.Identity.ClusterID}
		var err error
		if inventory, err = finder.ListChunks(source.Shard); err != nil {
			return err
		}
		if restorer.Manifest, err = inventory.ReadManifest(source.Head); err != nil {
			return err
		}
		restorer.LocateChunks, lastIndex = inventory.LocateChunks, restorer.Manifest.Index
	}
	return s.Host.RestoreGeneration(bootstrap, lastIndex, func(put func(key, value []byte) error) error {
		restorer.Put = put
		return restorer.Restore(inventory.ReadPart)
	})
}
