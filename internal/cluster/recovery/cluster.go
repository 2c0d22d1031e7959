package recovery

import (
	"fmt"
	"io"
	"slices"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/storage/checkpoint"
)

// After the loss of every SSD no node has a map, so none can authenticate an admin credential or coordinate.
// The command then reads the map from a checkpoint or a set-aside state itself, and admits the empty nodes with it. From there on
// it is a recovery of shards like any other.

const mapSearchNotice = "No node that answers belongs to a cluster. Searching their capacity disks, which reads every chunk header.\n"

// probeEmptyNodes returns the nodes that answer, or nil if any belongs to a cluster. It waits for nodes that are
// starting, and adds those that it discovers to Addresses.
func (c *Command) probeEmptyNodes() []control.NodeProbe {
	for deadline := c.Scheduler.Now() + settleTime; ; sched.Sleep(c.Scheduler, pollInterval) {
		probes, isComplete := discoverNodes(c.Scheduler, c.Transport, c.Addresses)
		for _, probe := range probes {
			if !slices.Contains(c.Addresses, probe.Address) {
				c.Addresses = append(slices.Clip(c.Addresses), probe.Address)
			}
		}
		if slices.ContainsFunc(probes, func(probe control.NodeProbe) bool { return probe.NodeID != 0 }) {
			return nil
		}
		if isComplete || c.Scheduler.Now() >= deadline {
			return probes
		}
	}
}

// readStoredMap returns the newest map on the disks of probes, with the addresses of those nodes. Its Time is that
// of the newest checkpoint, or zero if there is none.
func (c *Command) readStoredMap(finder checkpoint.Finder, probes []control.NodeProbe) (*control.ImportedMap, *checkpoint.Inventory, error) {
	inventory, err := finder.ListChunks(checkpoint.MapShard)
	if err != nil {
		return nil, nil, err
	}
	locations, clusterID := map[clustermap.NodeID]control.Location{}, ""
	for index, listing := range inventory.Listings {
		switch other, isTaken := locations[listing.NodeID]; {
		case listing.NodeID == 0:
		case clusterID != "" && listing.ClusterID != clusterID:
			return nil, nil, fmt.Errorf("the capacity disks of %s belong to cluster %s, but others to %s", probes[index].Address, listing.ClusterID, clusterID)
		case isTaken:
			return nil, nil, fmt.Errorf("%s and %s both have capacity disks of node %d", other.Address, probes[index].Address, listing.NodeID)
		default:
			locations[listing.NodeID], clusterID = probes[index].Location, listing.ClusterID
		}
	}
	setAside, holderCount, err := findSetAsideMap(finder, clusterID, locations)
	if err != nil {
		return nil, nil, err
	}
	content, exportedAt, err := inventory.ReadMap(c.NodeSecrets)
	switch {
	case err != nil:
		return nil, nil, err
	case content == nil && setAside != nil && 2*holderCount > max(countMembers(setAside.GetMap()), len(probes)):
		return setAside, inventory, nil // Every running node receives each version. A minority may have been stopped for long.
	case content == nil:
		return nil, nil, newUnreadableMapError(inventory)
	}
	imported, err := control.ImportMap(content, locations)
	if err != nil {
		return nil, nil, err
	}
	imported = selectNewerMap(imported, setAside)
	imported.Time = exportedAt
	return imported, inventory, nil
}

func newUnreadableMapError(inventory *checkpoint.Inventory) error {
	var unsearched []clustermap.NodeID
	for _, listing := range inventory.Listings {
		if listing.HasFailedDisk && listing.NodeID != 0 {
			unsearched = append(unsearched, listing.NodeID)
		}
	}
	steps := "start all nodes, and list all of them in --nodes"
	if slices.Sort(unsearched); len(unsearched) > 0 {
		steps = formatSearchSteps(nil, unsearched) + ", " + steps
	}
	return fmt.Errorf("the capacity disks of the %d nodes that answer have no readable checkpoint of the cluster map; %s", len(inventory.Listings), steps)
}

// recoverCluster is Recover for a cluster whose nodes are all empty.
func (c *Command) recoverCluster(probes []control.NodeProbe, isApproved bool) (*Plan, error) {
	if _, err := io.WriteString(c.Output, mapSearchNotice); err != nil {
		return nil, err
	}
	finder := checkpoint.Finder{Scheduler: c.Scheduler, Transport: c.Transport}
	for _, probe := range probes {
		finder.Addresses = append(finder.Addresses, probe.Address)
	}
	imported, inventory, err := c.readStoredMap(finder, probes)
	if err != nil {
		return nil, err
	}
	current := imported.GetMap()
	answers := &survey{clusterMap: current, nodes: make([]nodeSurvey, len(current.Nodes)), options: c.newPlanRequest()}
	for index, node := range current.Nodes {
		probeIndex := slices.IndexFunc(probes, func(probe control.NodeProbe) bool { return probe.Address == node.Address })
		if probeIndex < 0 || node.State == clustermap.NodeRemoved {
			continue
		}
		// A machine without labels has new capacity disks, and is known by its address.
		if labeled := &inventory.Listings[probeIndex].NodeID; *labeled == node.ID || *labeled == 0 {
			*labeled = node.ID // Another record may have the same address.
			probe := &probes[probeIndex]
			answers.nodes[index] = nodeSurvey{Incarnation: probe.Incarnation, isEmpty: true, maxLevel: probe.MaxLevel}
		}
	}
	answers.mapUnlisted = answers.listUnlisted(inventory)
	finder.ClusterID = current.ClusterID
	if err := answers.searchCheckpoints(finder, answers.listSearchedShards(answers.buildPlan(selectAll), nil)); err != nil {
		return nil, err
	}
	plan := answers.buildPlan(selectAll)
	controlGroup := &plan.Groups[0]
	if !imported.Time.IsZero() {
		controlGroup.Checkpoint = &CheckpointSource{Shard: checkpoint.MapShard, Time: imported.Time}
	}
	controlGroup.Recovery = clustermap.Recovery{
		Generation: max(controlGroup.Recovery.Generation, inventory.GetGeneration()+1), IntactUntil: imported.Time, IsFromCheckpoint: !imported.Time.IsZero(),
	}
	// A node that is not admitted must not return on an SSD that is newer than this map.
	plan.Revoked = slices.DeleteFunc(slices.Clone(current.Nodes), func(node clustermap.Node) bool {
		return node.State == clustermap.NodeRemoved || answers.nodes[node.ID-1].isEmpty
	})
	if err := c.printPlan(plan, isApproved); err != nil || !isApproved {
		return nil, err
	}
	if err := imported.Force(c.Scheduler, c.Transport, answers.buildChange(&Plan{Groups: plan.Groups[:1], Revoked: plan.Revoked})); err != nil {
		return nil, fmt.Errorf("the recovery is incomplete, and it is safe to run it again: %w", err)
	}
	return plan, nil
}
