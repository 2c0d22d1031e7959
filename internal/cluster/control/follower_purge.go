package control

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// The followers' records name slides, so the purge of a backup must reach them and the control group's log too.

// followerPurgeTimeout is that of the erasure of a replica.
const followerPurgeTimeout = 10 * time.Minute

// followerPurge lists the stored directories of Bucket that start with one of Prefixes. If it has none, it removes
// those in Slides, and erases all earlier records.
type followerPurge struct {
	Bucket   string   `json:"bucket"`
	Prefixes []string `json:"prefixes,omitempty"`
	Slides   []string `json:"slides,omitempty"`
}

type followerPurgeResult struct {
	Slides       []string            `json:"slides,omitempty"`
	PendingNodes []clustermap.NodeID `json:"pending_nodes,omitempty"`
}

// PurgeFollowers erases what the followers of bucket have stored about the slides under prefixes, except the present
// entries of those that selectEmpty leaves out. It returns the nodes that may still hold such a name. It needs level 4.
func (a *Agent) PurgeFollowers(bucket string, prefixes []string, selectEmpty func(slides []string) ([]string, error)) ([]clustermap.NodeID, error) {
	response, failure := a.callLeader(leaderRequest{FollowerPurge: &followerPurge{Bucket: bucket, Prefixes: prefixes}}, changeTimeout)
	if failure != nil {
		return nil, failure
	}
	slides, err := selectEmpty(response.FollowerPurge.Slides)
	if err != nil {
		return nil, err
	}
	if response, failure = a.callLeader(leaderRequest{FollowerPurge: &followerPurge{Bucket: bucket, Slides: slides}}, followerPurgeTimeout); failure != nil {
		return nil, failure
	}
	return response.FollowerPurge.PendingNodes, nil
}

func (l *leader) purgeFollowers(request *followerPurge) (result followerPurgeResult, err error) {
	if len(request.Prefixes) > 0 {
		err = l.group.replica.ConfirmLeadership(l.term).Wait()
		return followerPurgeResult{Slides: l.group.getFollowers().listSlides(request.Bucket, request.Prefixes)}, err
	}
	for _, record := range l.group.getFollowers() {
		if record.Bucket == request.Bucket && err == nil {
			err = l.commit(func(*state) (command, error) {
				return command{Followers: l.group.getFollowers().planSlideRemoval(record.ID, request)}, nil
			})
		}
	}
	if err != nil {
		return result, err
	}
	result.PendingNodes = l.group.replica.Erase(l.group.getAppliedIndex(), StateSpan, nil)
	return result, l.group.replica.ConfirmLeadership(l.term).Wait()
}

// removeDirectories returns the progress of r without the entries whose directories isRemoved accepts, by their names in the destination.
func (r *followerRecord) removeDirectories(isRemoved func(directory string) bool) clustermap.FollowerProgress {
	progress := r.Progress
	progress.IncompleteSlides = slices.DeleteFunc(slices.Clone(progress.IncompleteSlides), func(incomplete clustermap.IncompleteSlide) bool {
		return isRemoved(incomplete.Slide)
	})
	progress.ProtectedDirectories = slices.DeleteFunc(slices.Clone(progress.ProtectedDirectories), func(directory string) bool {
		return isRemoved(r.GetDestinationDirectory(directory))
	})
	progress.DeleteScans = slices.DeleteFunc(slices.Clone(progress.DeleteScans), func(scan clustermap.DeleteScan) bool {
		return isRemoved(r.GetDestinationDirectory(scan.Prefix))
	})
	return progress
}

func (t followerTable) listSlides(bucket string, prefixes []string) []string {
	isListed := map[string]bool{}
	for _, record := range t {
		record.removeDirectories(func(directory string) bool {
			// The follower's own prefix is stored anyway, and its scan may have been confirmed.
			if record.Bucket == bucket && directory != record.Prefix && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(directory, prefix) }) {
				isListed[directory] = true
			}
			return false
		})
	}
	return slices.Sorted(maps.Keys(isListed))
}

// planSlideRemoval returns the change of the record with id, or nil. The Slides of request are sorted.
func (t followerTable) planSlideRemoval(id uint32, request *followerPurge) *followerChange {
	index := slices.IndexFunc(t, func(record followerRecord) bool { return record.ID == id && record.Bucket == request.Bucket })
	if index < 0 {
		return nil
	}
	record := t[index]
	record.Progress = record.removeDirectories(func(directory string) bool {
		_, isFound := slices.BinarySearch(request.Slides, directory)
		return isFound
	})
	if record.Progress.Error != "" {
		record.Progress.Error = "a purge has erased the text of the last error, which may name a tile"
	}
	if reflect.DeepEqual(record, t[index]) {
		return nil
	}
	return &followerChange{Saved: &record}
}
