package s3

import (
	"path"
	"slices"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
)

// This file has the requests of a writer that verifies a slide before it completes it. See docs/change-feed.md.

const (
	slideStatesParameter  = "slide-states"
	slideVersionParameter = "slide-version"
)

// readSlideStates takes a JSON array of directories.
func (r *request) readSlideStates() error {
	slides, err := r.readKeyList()
	if err != nil {
		return err
	} else if len(slides) > tile.MaxSlideStateCount {
		return newBadRequest("InvalidArgument", "the array has %d slides; the limit is %d", len(slides), tile.MaxSlideStateCount)
	}
	for _, slide := range slides {
		if marker := slide + tile.CompletionMarker; r.checkScope(clustermap.VerbWrite, r.bucket, marker) != nil {
			if err := r.checkScope(clustermap.VerbList, r.bucket, marker); err != nil {
				return describeKeyError(slide, err)
			}
		}
	}
	if r.Query.Get(slideStatesParameter) == tile.SubdirectoriesMode {
		counts, err := r.countOtherSubdirectories(slides)
		if err != nil {
			return err
		}
		r.recordFoundKeys(slides)
		return r.writeJSON(counts)
	}
	states, err := r.server.store.ReadSlideStates(r.connection.ctx, r.bucket, slides)
	if err != nil {
		return err
	}
	var found []string
	for index, state := range states {
		if state.TileCount > 0 || state.HasMarker {
			found = append(found, slides[index])
		}
	}
	r.recordFoundKeys(found)
	return r.writeJSON(states)
}

// countOtherSubdirectories returns, for each of directories, how many of its subdirectories are not among them. It lists
// one page of each that has a subdirectory among them.
func (r *request) countOtherSubdirectories(directories []string) ([]int, error) {
	isNamed, isParent, counts := map[string]bool{}, map[string]bool{}, make([]int, len(directories))
	for _, directory := range directories {
		parent, _ := path.Split(strings.TrimSuffix(directory, "/"))
		isNamed[directory], isParent[parent] = true, parent != ""
	}
	for index, directory := range directories {
		if !isParent[directory] {
			continue
		}
		isParent[directory] = false
		page, err := r.listPage(r.bucket, client.ListOptions{Prefix: directory, Delimiter: "/", Limit: maxListCount})
		if err != nil {
			return nil, err
		}
		counts[index] = len(slices.DeleteFunc(page.CommonPrefixes, func(name string) bool { return isNamed[name] }))
		r.connection.releaseWorkMemory()
	}
	return counts, nil
}

// parseMarkerOptions sets the fields of target that only a marker may have.
func (r *request) parseMarkerOptions(target *client.Tile) error {
	completes, hasCompletes := r.Query.Lookup(completeParameter)
	version, hasVersion := r.Query.Lookup(slideVersionParameter)
	switch {
	case hasCompletes && completes != "false":
		return newBadRequest("InvalidArgument", "%s is %.40q, expected false", completeParameter, completes)
	case hasVersion && version == "":
		return newBadRequest("InvalidArgument", "%s is empty", slideVersionParameter)
	case (hasCompletes || hasVersion) && r.Headers.Has("x-amz-copy-source"):
		return newNotImplemented("%s or %s on a copy", completeParameter, slideVersionParameter)
	}
	target.CompletesNoSlide, target.Condition.IfSlideVersion = hasCompletes, version
	return nil
}
