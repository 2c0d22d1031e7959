package s3client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"stripeseal/internal/base/tile"
)

// ReadSlideStates returns the state of each slide, which is a directory with its final slash. Its error matches
// errors.ErrUnsupported if a node runs version 3.0 or earlier.
func (b *Bucket) ReadSlideStates(ctx context.Context, slides []string) (states []tile.SlideState, err error) {
	for part := range slices.Chunk(slides, tile.MaxSlideStateCount) {
		request, _ := json.Marshal(part) // Strings can be encoded.
		body, err := sendRequest(ctx, b, func(target *endpoint) ([]byte, error) {
			return b.exchangeBodies(ctx, target, http.MethodPost, "slide-states=", request)
		})
		var found []tile.SlideState
		switch {
		case IsUnsupported(err):
			return nil, fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
		case err != nil:
			return nil, err
		case json.Unmarshal(body, &found) != nil || len(found) != len(part):
			return nil, fmt.Errorf("the response is not a JSON array of %d slide states", len(part))
		}
		states = append(states, found...)
	}
	return states, nil
}

// CountOtherSubdirectories returns, for each of at most tile.MaxSlideStateCount directories, how many of its stored subdirectories are
// not among them. It is 0 for one with no subdirectory among them.
func (b *Bucket) CountOtherSubdirectories(ctx context.Context, directories []string) (counts []int, err error) {
	request, _ := json.Marshal(directories) // Strings can be encoded.
	body, err := sendRequest(ctx, b, func(target *endpoint) ([]byte, error) {
		return b.exchangeBodies(ctx, target, http.MethodPost, "slide-states="+tile.SubdirectoriesMode, request)
	})
	if IsUnsupported(err) { // The gateway is too old.
		return nil, nil
	} else if err == nil && (json.Unmarshal(body, &counts) != nil || len(counts) != len(directories)) {
		return nil, fmt.Errorf("the response is not a JSON array of %d counts", len(directories))
	}
	return counts, err
}

// IsUnsupported reports whether a request has failed with the status 501.
func IsUnsupported(err error) bool { return getStatusCode(err) == http.StatusNotImplemented }

// IsConditionFailed reports whether a request has failed with the status 412.
func IsConditionFailed(err error) bool { return getStatusCode(err) == http.StatusPreconditionFailed }
