package s3

import (
	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/audit"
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
	states, err := r.server.store.ReadSlideStates(r.connection.ctx, r.bucket, slides)
	if err != nil {
		return err
	}
	r.audit.hasRecordedTiles = true
	r.recordTiles(audit.ActionList, len(slides), func(index int) (string, error) { return slides[index], nil })
	return r.writeJSON(states)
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
