package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// Between the handoff of a split and its publication, which needs the control group, every map names the parent for
// the moved keys. The parent forwards their reads. A client must not ask a pending child itself: before its import, a
// child of an earlier release answers as an empty shard. Only the parent's handoff shows that the child is past that.

const forwardedReadTimeout = 2 * time.Second

// findUnpublishedChild returns the child to which this shard has handed all keys of the read, or 0.
func (c *readCall) findUnpublishedChild() clustermap.ShardID {
	request, term := &c.request, c.leader.term
	current := term.State.GetRangeState()
	child := term.Maps.GetMap().FindPendingShard(tile.NewRoutingKey(request.Bucket, request.Keys[0]))
	if current.Phase != state.PhaseHandingOff || child == nil || child.Parent != term.ID || current.Keys.Contains(child.Range.Start) ||
		slices.ContainsFunc(request.Keys, func(key string) bool { return !child.Range.Contains(tile.NewRoutingKey(request.Bucket, key)) }) {
		return 0
	}
	return child.ID
}

// forwardToChild replaces the remaining steps of a read that has a key outside the shard's range.
func (c *readCall) forwardToChild() error {
	if !c.mayBlock {
		return errMustBlock
	}
	c.leader.jobs.Splitter.WaitForHandoff()
	request, term, child := c.request, c.leader.term, c.findUnpublishedChild()
	if child == 0 {
		return codec.ErrWrongShard
	}
	for _, key := range request.Keys {
		if err := c.sender.authorize(clustermap.VerbRead, request.Bucket, key); err != nil {
			return err
		}
	}
	request.Origin.AccessKey = cmp.Or(c.sender.accessKey, request.Origin.AccessKey)
	reader, err := term.Router.Call(context.Background(), child, rpc.MethodRead, forwardedReadTimeout, request.Encode()...)
	if err != nil {
		return err
	}
	var response protocol.ReadResponse
	if response.Decode(reader); reader.Err() != nil || len(response.Results) != len(request.Keys) {
		return errors.New("the response to a forwarded read is malformed")
	}
	c.results, c.nextStep = response.Results, stepDone
	return nil
}
