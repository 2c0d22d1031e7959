package transfer

import (
	"slices"
	"time"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/transport/protocol"
)

// listKeysByPartition returns keys of the first and of the second of two partitions.
func listKeysByPartition() (first, second []string) {
	filter, keys := protocol.ChangeFilter{PartitionCount: 2}, formatKeys("s%d/tile", 64)
	first = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !filter.IsInPartition(key) })
	return first, slices.DeleteFunc(keys, filter.IsInPartition)
}

// The second partition has never run at the first rename, and is stopped at the second.
func testRenameIntoAPartitionThatIsBehind(p *sitePair) {
	first, second := listKeysByPartition()
	p.putTiles(p.main, "content", first[:2]...)
	p.startOneOfTwo(0)
	p.waitForBackup("the first partition is complete", func(backup status.Backup) bool {
		return len(backup.Partitions) > 0 && !backup.Partitions[0].CompleteUntil.IsZero()
	})
	for index := range 2 {
		oldName, newName, laterKey := first[index], second[index], first[2+index]
		p.putTiles(p.main, "content", newName)
		p.deleteTiles(oldName)
		p.waitForBackup("the delete waits, or is applied", func(backup status.Backup) bool {
			return backup.FailedTileCount > 0 || p.listVersions(p.backup, "")[oldName] == ""
		})
		p.putTiles(p.main, "later", laterKey)
		p.waitForBackup("a later put arrives", func(status.Backup) bool { return p.listVersions(p.backup, "")[laterKey] != "" })
		if stored := p.listVersions(p.backup, ""); stored[oldName] == "" {
			p.t.Fatalf("the backup has %q, expected the old name %q until it has the new one", stored, oldName)
		}
		running := p.startOneOfTwo(1)
		p.requireMirror()
		requireNoError(p.t, running.stop())
	}
}

// The deletes of each partition wait for the other.
func testPartitionsRenameIntoEachOther(p *sitePair) {
	first, second := listKeysByPartition()
	p.putTiles(p.main, "content", first[0], second[0])
	p.startOneOfTwo(0)
	p.startOneOfTwo(1)
	p.waitUntilCurrent()
	for index := range 4 {
		p.putTiles(p.main, "content", first[index+1], second[index+1])
		p.deleteTiles(first[index], second[index])
		p.requireMirror()
	}
}

// The second partition is stopped, and never sees its name. The third has a time after both renames, but has not copied its name.
func testSecondRenameIntoAPartitionThatHasPassedTheFirst(p *sitePair) {
	const partitionCount = 3
	var names []string
	var followers []runningFollower
	start := func(index int) runningFollower {
		return p.startFollower(func(job *Follow) { job.Partition = Partition{Index: index, Count: partitionCount} })
	}
	for index, keys := 0, formatKeys("s%d/tile", 64); index < partitionCount; index++ {
		filter := protocol.ChangeFilter{PartitionIndex: index, PartitionCount: partitionCount}
		names, followers = append(names, keys[slices.IndexFunc(keys, filter.IsInPartition)]), append(followers, start(index))
	}
	p.putTiles(p.main, "content", names[0])
	p.waitUntilCurrent()
	requireNoError(p.t, followers[0].stop(), followers[1].stop(), followers[2].stop())
	p.setReadUntil(3, partitionCount, time.Now().Add(time.Hour))
	for index := range 2 {
		p.putTiles(p.main, "content", names[index+1])
		p.deleteTiles(names[index])
	}
	start(0)
	p.waitForBackup("the delete waits, or is applied", func(backup status.Backup) bool {
		return backup.FailedTileCount > 0 || len(p.listVersions(p.backup, "")) == 0
	})
	if len(p.listVersions(p.backup, "")) == 0 {
		p.t.Fatal("the backup has no name of the renamed tile")
	}
}

// setReadUntil changes the record of a stopped partition.
func (p *sitePair) setReadUntil(partition, partitionCount int, readUntil time.Time) {
	request := protocol.FollowerRequest{Follower: clustermap.Follower{
		FollowerName: clustermap.FollowerName{Bucket: p.bucket, Partition: partition, PartitionCount: partitionCount}, Owner: "reader",
	}}
	stored, err := p.backup.store.UpdateFollower(p.t.Context(), request)
	requireNoError(p.t, err)
	// A save of the stopped process may still arrive.
	stored.Sequence, stored.Progress.ReadUntil = stored.Sequence+2, readUntil
	_, err = p.backup.store.UpdateFollower(p.t.Context(), protocol.FollowerRequest{Follower: *stored})
	requireNoError(p.t, err)
}
