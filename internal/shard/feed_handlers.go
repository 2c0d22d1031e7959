package shard

import (
	"strings"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/feed"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

func (s *Service) addFeedHandlers() {
	getLog := func(current *leader) *feed.LogServer { return current.feed.Log }
	getSlides := func(current *leader) feed.Slides { return current.feed.Slides }
	getPublisher := func(current *leader) *feed.Publisher { return current.feed.Publisher }
	handleFeed(s, rpc.MethodReadChanges, getLog, (*feed.LogServer).Read)
	handleFeed(s, rpc.MethodAppendChanges, getLog, (*feed.LogServer).Append)
	handleFeed(s, rpc.MethodFlushChanges, getPublisher, (*feed.Publisher).Flush)
	handleFeed(s, rpc.MethodDescribeSlides, getSlides, feed.Slides.Describe)
	handleFeed(s, rpc.MethodDescribeSlidePart, getSlides, feed.Slides.DescribePart)
	handleFeed(s, rpc.MethodCompleteSlidePart, getSlides, feed.Slides.CompletePart)
}

// handleFeed is handle for a method of the change feed. It authorizes the requests that clients may send.
func handleFeed[Server, Request, Response any](
	s *Service, method rpc.Method, getServer func(*leader) Server, serve func(Server, *Request) (Response, error),
) {
	handle(s, method, getServer, func(server Server, sender caller, request *protocol.CBORMessage[Request]) (codec.Encodable, error) {
		if filter := findChangeFilter(request); filter != nil {
			if err := sender.restrictFilter(filter); err != nil {
				return nil, err
			}
		}
		response, err := serve(server, &request.Value)
		return &protocol.CBORMessage[Response]{Value: response}, err
	})
}

// findChangeFilter returns nil unless request is of a public method of the change feed.
func findChangeFilter(request any) *protocol.ChangeFilter {
	switch request := request.(type) {
	case *protocol.CBORMessage[protocol.ReadChangesRequest]:
		return &request.Value.Filter
	case *protocol.CBORMessage[protocol.DescribeSlidesRequest]:
		return &request.Value.Filter
	}
	return nil
}

// restrictFilter limits filter to the keys that the caller may list.
func (c caller) restrictFilter(filter *protocol.ChangeFilter) error {
	if err := validateBucket(filter.Bucket); err != nil {
		return err
	} else if !tileindex.IsSlideKey(tile.NewRoutingKey(filter.Bucket, "")) {
		return protocol.NewError(protocol.StatusInvalid, "an internal bucket has no change feed")
	}
	if c.accessKey != "" {
		filter.Scope = tile.Scope(c.clusterMap.Credentials[c.accessKey].Prefix)
	}
	return c.authorize(clustermap.VerbList, filter.Bucket, filter.GetFirstKey())
}

// completeSlides precedes the acknowledgement of a write, which may have put the markers of slides that span shards.
func (w *tileWriter) completeSlides(request *protocol.WriteRequest, result *state.WriteResult) error {
	for index := range request.Mutations {
		if key := request.Mutations[index].Key; strings.HasSuffix(key, tile.CompletionMarker) && isSuccessfulPut(request, result, index) {
			if err := w.slides.CompleteOtherParts(tile.NewRoutingKey(request.Bucket, key), result.ModifiedAt); err != nil {
				return err
			}
		}
	}
	return nil
}

func isSuccessfulPut(request *protocol.WriteRequest, result *state.WriteResult, index int) bool {
	return request.Mutations[index].Kind == protocol.MutationPut && (index >= len(result.Outcomes) ||
		result.Outcomes[index] == protocol.OutcomeOK || result.Outcomes[index] == protocol.OutcomeUnchanged)
}
