package shard

import (
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/feed"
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
	handleFeed(s, rpc.MethodCompleteSlidePart, getPublisher, (*feed.Publisher).CompletePart)
	handleFeed(s, rpc.MethodCheckLateMarker, func(current *leader) markerWriter { return markerWriter{current.writer} }, markerWriter.checkImagePart)
}

// handleFeed is handle for a method of the change feed. It authorizes the requests that clients may send.
func handleFeed[Server, Request, Response any](
	s *Service, method rpc.Method, getServer func(*leader) Server, serve func(Server, *Request) (Response, error),
) {
	handle(s, method, getServer, func(server Server, sender caller, request *protocol.CBORMessage[Request]) (codec.Encodable, error) {
		if err := sender.authorizeFeedRequest(request); err != nil {
			return nil, err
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

// authorizeFeedRequest checks only the requests of the public methods.
func (c caller) authorizeFeedRequest(request any) error {
	if described, isDescribe := request.(*protocol.CBORMessage[protocol.DescribeSlidesRequest]); isDescribe && len(described.Value.StateSlides) > 0 {
		return c.authorizeSlideStates(described.Value.Filter.Bucket, described.Value.StateSlides)
	} else if filter := findChangeFilter(request); filter != nil {
		return c.restrictFilter(filter)
	}
	return nil
}

// authorizeSlideStates requires that the caller may list or write the marker of each slide, and so all its keys.
func (c caller) authorizeSlideStates(bucket string, slides []string) error {
	for _, slide := range slides {
		if marker := slide + tile.CompletionMarker; c.authorize(clustermap.VerbWrite, bucket, marker) != nil {
			if err := c.authorize(clustermap.VerbList, bucket, marker); err != nil {
				return err
			}
		}
	}
	return validateFeedBucket(bucket)
}

func validateFeedBucket(bucket string) error {
	if err := validateBucket(bucket); err != nil || tileindex.IsSlideKey(tile.NewRoutingKey(bucket, "")) {
		return err
	}
	return protocol.NewError(protocol.StatusInvalid, "an internal bucket has no change feed")
}

// restrictFilter limits filter to the keys that the caller may list.
func (c caller) restrictFilter(filter *protocol.ChangeFilter) error {
	if err := validateFeedBucket(filter.Bucket); err != nil {
		return err
	}
	if c.accessKey != "" {
		filter.Scope = tile.Scope(c.clusterMap.Credentials[c.accessKey].Prefix)
	}
	return c.authorize(clustermap.VerbList, filter.Bucket, filter.GetFirstKey())
}
