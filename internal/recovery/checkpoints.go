package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"stripeseal/internal/checkpoint"
	"stripeseal/internal/clustermap"
	"stripeseal/internal/control"
	"stripeseal/internal/replication"
	"stripeseal/internal/sched"
	"stripeseal/internal/shard"
	"stripeseal/internal/shard/state"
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
	// HasChunks means that the disks have chunks of a shard without a checkpoint.
	HasChunks bool `json:"has_chunks,omitempty"`
}

func (c *CheckpointSource) isEmpty() bool { return c.Head == checkpoint.PartID{} }

// checkpointSearch is what the capacity disks have of one shard.
type checkpointSearch struct {
	source CheckpointSource
	// unlisted is the nodes that may have more chunks.
	unlisted   []clustermap.NodeID
	generation clustermap.Generation
	// position is the end of the shard's own checkpoint, in the first term of its generation.
	position replication.Position
}

// isNewerThan reports whether the checkpoint has entries that a copy lacks, which an old member's may for days.
func (c *checkpointSearch) isNewerThan(surviving *Copy) bool {
	return replication.Position{Term: surviving.GetGeneration().GetStart(), Index: surviving.Last.Index}.IsBehind(c.position)
}

// listAnswering returns the addresses of the nodes that serve or are empty.
func (s *survey) listAnswering() (addresses []string) {
	for index, node := range s.clusterMap.Nodes {
		if s.isServing(node.ID) || s.nodes[index].isEmpty {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// searchCheckpoints searches the capacity disks for the shards of plan.
func (s *survey) searchCheckpoints(finder checkpoint.Finder, plan *Plan) error {
	finder.Addresses, finder.ClusterID = s.listAnswering(), s.clusterMap.ClusterID
	groups := slices.DeleteFunc(slices.Clone(plan.Groups), func(group Group) bool { return isControl(group.Shard) })
	searches, failures := make([]checkpointSearch, len(groups)), make([]error, len(groups))
	sched.RunLimited(finder.Scheduler, len(groups), searchConcurrency, func(index int) {
		// A replica that has followed a leader since its node's start is not kept waiting for nodes that rebuild their slot tables.
		group, finder := &groups[index], finder
		finder.SkipsScanning = group.hasSource() && group.Copies[0].Age != nil
		searches[index], failures[index] = s.searchShard(&finder, s.clusterMap.GetShard(groups[index].Shard))
	})
	s.searches = map[clustermap.ShardID]checkpointSearch{}
	for index, group := range groups {
		if failures[index] != nil {
			return fmt.Errorf("search the checkpoints of shard %d: %w", group.Shard, failures[index])
		}
		s.searches[group.Shard] = searches[index]
	}
	return nil
}

func (s *survey) searchShard(finder *checkpoint.Finder, record *clustermap.Shard) (checkpointSearch, error) {
	inventory, err := finder.ListChunks(record.ID)
	if err != nil {
		return checkpointSearch{}, err
	}
	search := checkpointSearch{
		source: CheckpointSource{Shard: record.ID, HasChunks: inventory.HasChunks()}, unlisted: s.listUnlisted(inventory), generation: inventory.GetGeneration(),
	}
	for candidate := record; ; candidate = s.clusterMap.GetShard(candidate.SplitFrom) {
		manifest, err := inventory.FindNewest(record.Range)
		if manifest.HasRecords() {
			search.source = CheckpointSource{Shard: candidate.ID, Head: manifest.GetHead(), Time: time.UnixMilli(manifest.Time).UTC().Truncate(time.Second)}
		}
		if manifest.HasRecords() && candidate == record {
			search.position = replication.Position{Term: clustermap.GetGeneration(manifest.Term).GetStart(), Index: manifest.Index}
		}
		if err != nil || manifest.HasRecords() || candidate.SplitFrom == 0 {
			return search, err
		}
		if inventory, err = finder.ListChunks(candidate.SplitFrom); err != nil {
			return search, err
		}
		search.source.HasChunks = search.source.HasChunks || inventory.HasChunks()
	}
}

// listUnlisted returns the nodes that are not removed, and of which the inventory may lack chunks.
func (s *survey) listUnlisted(inventory *checkpoint.Inventory) (unlisted []clustermap.NodeID) {
	isListed := map[clustermap.NodeID]bool{}
	for _, listing := range inventory.Listings {
		isListed[listing.NodeID] = !listing.HasFailedDisk && !listing.IsScanning
	}
	for _, node := range s.clusterMap.Nodes {
		if node.State != clustermap.NodeRemoved && !isListed[node.ID] {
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
	isSilent := func(id clustermap.NodeID) bool { return !s.isServing(id) && !s.nodes[id-1].isEmpty }
	switch {
	case !isSearched || !s.clusterMap.HasLevel(clustermap.Level2),
		search.source.isEmpty() && search.source.HasChunks && slices.ContainsFunc(record.Nodes, isSilent):
		return fmt.Sprintf("no node that serves has its index, and it has no readable checkpoint; start one of the nodes %v with its SSD", record.Nodes)
	case search.source.isEmpty() && len(search.unlisted) > maxUnlistedCount:
		return fmt.Sprintf("no node that serves has its index or a readable checkpoint; start the nodes %v with their capacity disks", search.unlisted)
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

// fetchCheckpointedMap installs the map of the newest checkpoint if most nodes are gone, since those that
// remain may have been stopped for long. It reports whether that map is newer than theirs.
func (s *Service) fetchCheckpointedMap(answers *survey) (isNewer bool, err error) {
	nodes := answers.clusterMap.Nodes
	servingCount := len(slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool { return !answers.isServing(node.ID) }))
	if 2*servingCount > len(nodes) {
		return false, nil
	}
	finder := checkpoint.Finder{Scheduler: s.Scheduler, Transport: s.Transport, Addresses: answers.listAnswering(), ClusterID: s.Identity.ClusterID}
	inventory, err := finder.ListChunks(checkpoint.MapShard)
	if err != nil {
		return false, err
	}
	content, _, err := inventory.ReadMap([]string{s.GetNodeSecret()})
	if content == nil {
		return false, err
	}
	imported, err := control.ImportMap(content, nil)
	if err != nil || imported.GetMap().Version <= answers.clusterMap.Version {
		return false, err
	}
	return true, s.Agent.InstallMap(imported)
}

// restoreShard makes this node's replica the first of a new generation, from a checkpoint.
func (s *Service) restoreShard(founding *clustermap.Map, request *forceRequest) error {
	source := request.Checkpoint
	restorer := &state.Restorer{Target: request.Group, Source: source.Shard}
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
	return s.Host.RestoreGeneration(founding, lastIndex, func(put func(key, value []byte) error) error {
		restorer.Put = put
		return restorer.Restore(inventory.ReadPart)
	})
}

// reconcileShards makes all shards agree on their shared segments, the catalog and large objects, if any of the unreported
// ones is from a checkpoint. Until the report, those free no segment.
func (s *Service) reconcileShards(unreported []clustermap.Shard) error {
	if !slices.ContainsFunc(unreported, func(record clustermap.Shard) bool { return record.Recovery.IsFromCheckpoint }) {
		return nil
	}
	for _, step := range shard.ReconcileSteps {
		shards := s.Agent.GetMap().Shards
		if err := s.callInParallel(len(shards), func(index int) error { return s.reconcileShard(shards[index].ID, step) }); err != nil {
			return err
		}
	}
	// Pieces that have returned without their object would be listed as unreadable.
	s.SweepUploads(s.Scheduler.Now())
	return nil
}

// reconcileShard waits for as long as the shard is dropping entries, and otherwise for an election.
func (s *Service) reconcileShard(id clustermap.ShardID, step shard.ReconcileStep) error {
	for deadline := s.Scheduler.Now() + electionTimeout; ; sched.Sleep(s.Scheduler, pollInterval) {
		err := shard.Reconcile(s.router, id, step)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, shard.ErrStillSplitting) && s.Scheduler.Now() < deadline+copyTimeout:
		case s.Scheduler.Now() >= deadline:
			return fmt.Errorf("reconcile shard %d with the restored ones: %w", id, err)
		}
	}
}
