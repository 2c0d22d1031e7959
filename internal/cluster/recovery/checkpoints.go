package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/storage/kv"
)

// searchConcurrency limits the shards whose chunks are listed at a time.
const searchConcurrency = 16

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
	unlisted   []clustermap.NodeID
	generation clustermap.Generation
	// own is the manifest of source if the shard itself has written it.
	own *checkpoint.Manifest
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
	for candidate := record; ; candidate = s.clusterMap.GetShard(candidate.SplitFrom) {
		manifest, err := inventory.FindNewest(record.Range)
		if manifest.HasRecords() {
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

// countMembers counts the nodes that are not removed.
func countMembers(current *clustermap.Map) int {
	return len(slices.DeleteFunc(slices.Clone(current.Nodes), func(node clustermap.Node) bool { return node.State == clustermap.NodeRemoved }))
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
