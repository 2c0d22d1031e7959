package recovery

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

const (
	shardLosses = `Every tile that the surviving index has in a stripe returns. What may be lost in each shard:
  - Puts and deletes since about the time shown. A tile that was deleted since then CAN RETURN, and an
    overwritten tile can have its earlier content. Repeat those deletes, purges and puts.
  - Staged tiles with too few surviving fragments. Reading one gives an error until it is overwritten or deleted.
  - Tiles that were deleted or overwritten since then, if their stripe was freed. Tiles that a compaction has moved since
    then under version 2.1 are searched for on the running nodes only, and large objects are not found. Start all nodes first.
`
	checkpointLosses = `Every tile that a checkpoint has in a stripe returns, with its attributes. What is lost in each shard that continues from one:
  - Every change after the time shown. A tile that was deleted since then CAN RETURN, an overwritten tile can have its
    earlier content, and a new one is gone. Repeat those deletes, purges and puts. Deletes and seals reach a checkpoint
    within seconds, or 2 minutes at a trickle, so an earlier time means an idle shard, unless status warned of a lag.
  - All staged tiles but those that an outdated member still has. Reading one that the checkpoint has gives an error
    until it is overwritten or deleted.
`
	mapLosses = `The cluster map continues from its checkpoint, or from a newer set-aside state. Changes of buckets, legal holds, credentials and nodes
after the time shown may be undone, so check the holds, and that revoked credentials are gone. The wear counters are lost.
`
	controlLosses = `The control group continues from the newest map that a running node has, also in set-aside state. It may lack the last changes of
credentials and buckets, so check that revoked credentials are gone. The wear counters of replaced SSDs are lost.
`
)

func formatGroupName(id clustermap.ShardID) string {
	if isControl(id) {
		return "control group"
	}
	return fmt.Sprint("shard ", id)
}

func formatLossStart(recovery clustermap.Recovery) string {
	if recovery.IntactUntil.IsZero() && recovery.IsFromCheckpoint {
		return "its creation"
	} else if recovery.IntactUntil.IsZero() {
		return "its node last ran with a leader"
	}
	return recovery.IntactUntil.Format(time.RFC3339)
}

func formatSource(group *Group) string {
	switch source := group.Checkpoint; {
	case source == nil && isControl(group.Shard):
		return "the newest map"
	case source == nil:
	case source.isEmpty() && source.HasChunks:
		return "NOTHING: it has no checkpoint, and its segments will be freed"
	case source.isEmpty() && source.Shard != group.Shard && !isControl(group.Shard):
		return fmt.Sprint("an unfinished split of shard ", source.Shard)
	case source.isEmpty() && !isControl(group.Shard):
		return "nothing: it has no checkpoint and no segment"
	case source.Shard != group.Shard:
		return fmt.Sprint("the checkpoint of shard ", source.Shard)
	default:
		return "its checkpoint"
	}
	best := &group.Copies[0]
	source := fmt.Sprintf("node %d, entry %d", best.Node, best.Last.Index)
	if best.SetAside != "" {
		source += ", in " + best.SetAside
	}
	return source
}

func writeGroups(text *strings.Builder, groups []Group) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tCONTINUES FROM\tNEW MEMBERS\tCHANGES MAY BE LOST SINCE")
	for _, group := range groups {
		if group.hasSource() {
			fmt.Fprintf(table, "%s\t%s\t%v\t%s\n", formatGroupName(group.Shard), formatSource(&group), group.Members, formatLossStart(group.Recovery))
		}
	}
	_ = table.Flush() // A Builder does not fail.
	for _, group := range groups {
		if group.Problem != "" {
			fmt.Fprintf(text, "%s cannot be recovered now: %s\n", formatGroupName(group.Shard), group.Problem)
		}
	}
}

func describeLosses(record clustermap.Shard) string {
	switch {
	case isControl(record.ID) && record.Recovery.IsFromCheckpoint:
		return mapLosses
	case isControl(record.ID):
		return controlLosses
	case record.Recovery.IsFromCheckpoint:
		return checkpointLosses
	}
	return shardLosses
}

func writeLosses(text *strings.Builder, records []clustermap.Shard) {
	for _, losses := range [...]string{shardLosses, checkpointLosses, controlLosses, mapLosses} {
		if slices.ContainsFunc(records, func(record clustermap.Shard) bool { return describeLosses(record) == losses }) {
			text.WriteString("\n" + losses)
		}
	}
}

func formatPlan(plan *Plan) string {
	var text strings.Builder
	if len(plan.Groups) > 0 {
		fmt.Fprintf(&text, "Groups without a quorum: %d\n\n", len(plan.Groups))
		writeGroups(&text, plan.Groups)
		var records []clustermap.Shard
		for _, group := range plan.Groups {
			records = append(records, clustermap.Shard{ID: group.Shard, Recovery: group.Recovery})
		}
		writeLosses(&text, records)
		text.WriteString("Open uploads are aborted if no disk has their parts.\n")
	}
	if slices.ContainsFunc(plan.listShards(), isControl) {
		text.WriteString("The set-aside state of empty nodes is searched once it runs, and may give the shards newer copies.\n")
	}
	if len(plan.Unlisted) > 0 {
		fmt.Fprintf(&text, "\nThe capacity disks of the nodes %v could not be searched. If you can, first run those with all disks in service: a newer checkpoint may need them.\n", plan.Unlisted)
	}
	if len(plan.Revoked) > 0 {
		text.WriteString("\nThese members do not answer, and are fenced permanently. Each returns only as an empty node, with its capacity disks.\n")
		text.WriteString("If one still has its SSD, start it instead: that may restore the quorum, and loses nothing.\n")
	}
	for _, node := range plan.Revoked {
		fmt.Fprintf(&text, "  node %d (%s)\n", node.ID, node.Address)
	}
	if plan.RaisesLevel {
		fmt.Fprintf(&text, "\nThe feature level rises to %d, because the upgrade may have been finalized. "+
			"No node can be rolled back afterwards.\n", plan.RaisedLevel)
	}
	if len(plan.Unreported) > 0 {
		fmt.Fprintf(&text, "\nGroups whose recovery was interrupted before its report: %d\n", len(plan.Unreported))
	}
	return text.String()
}

// formatResult reports recovered, which also has the groups of earlier, interrupted runs.
func formatResult(done *Plan, recovered []clustermap.Shard) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nRecovered groups: %d\n", len(recovered))
	for _, record := range recovered {
		fmt.Fprintf(&text, "  %s: changes may be lost since %s", formatGroupName(record.ID), formatLossStart(record.Recovery))
		if index := slices.Index(done.listShards(), record.ID); index >= 0 {
			fmt.Fprintf(&text, "; it continues from %s", formatSource(&done.Groups[index]))
		}
		text.WriteString("\n")
	}
	writeLosses(&text, recovered)
	if len(done.CreatedBuckets) > 0 {
		fmt.Fprintf(&text, "\nBuckets that have tiles but were not in the cluster map, and are created again: %s\n", strings.Join(done.CreatedBuckets, ", "))
		text.WriteString("Empty and delete each that was deleted. Set the rules and the legal holds of any other again.\n")
	}
	text.WriteString("\nSlides with tiles that are unreadable now. Tiles in stripes return with their capacity disks, so run\n`stripeseal unreadable` again once all nodes are up and have rebuilt their slot tables.\n")
	return text.String()
}
