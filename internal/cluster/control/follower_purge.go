package control

import (
	"maps"
	"slices"
	"strings"
	"time"

	"stripeseal/internal/cluster/clustermap"
)

// The followers' records name slides, so the purge of a backup must reach them and the control group's log too.

// followerPurgeTimeout is that of the erasure of a replica.
const followerPurgeTimeout = 10 * time.Minute

// followerPurge lists the incomplete slides of Bucket that start with one of Prefixes. If it has none, it removes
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
	for isChanged := true; isChanged && err == nil; {
		err = l.commit(func(*state) (command, error) {
			change := l.group.getFollowers().planSlideRemoval(request.Bucket, request.Slides)
			isChanged = change != nil
			return command{Followers: change}, nil
		})
	}
	if err != nil {
		return result, err
	}
	result.PendingNodes = l.group.replica.Erase(l.group.getAppliedIndex(), StateSpan, nil)
	return result, l.group.replica.ConfirmLeadership(l.term).Wait()
}

func (t followerTable) listSlides(bucket string, prefixes []string) []string {
	isListed := map[string]bool{}
	for _, record := range t {
		for _, incomplete := range record.Progress.IncompleteSlides {
			if record.Bucket == bucket && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(incomplete.Slide, prefix) }) {
				isListed[incomplete.Slide] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

// planSlideRemoval changes one record of bucket that has one of slides, which are sorted. It returns nil if none has.
func (t followerTable) planSlideRemoval(bucket string, slides []string) *followerChange {
	isRemoved := func(incomplete clustermap.IncompleteSlide) bool {
		_, isFound := slices.BinarySearch(slides, incomplete.Slide)
		return isFound
	}
	for _, record := range t {
		if progress := &record.Progress; record.Bucket == bucket && slices.ContainsFunc(progress.IncompleteSlides, isRemoved) {
			progress.IncompleteSlides = slices.DeleteFunc(slices.Clone(progress.IncompleteSlides), isRemoved)
			if progress.Error != "" {
				progress.Error = "a purge has erased the text of the last error, which may name a tile"
			}
			return &followerChange{Saved: &record}
		}
	}
	return nil
}
