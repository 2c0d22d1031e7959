package simtest

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/testing/simcluster"
)

const directoryDeleteAPI = "fenced directory delete"

// deleteDirectory is delete_dir of the Zarr store, which must have the effect of a prefix delete.
func (c *caller) deleteDirectory(prefix string) {
	calledAt := c.beginCall()
	if c.client.FencePrefix(background, simcluster.Bucket, prefix) != nil {
		return
	}
	page, err := c.client.List(background, simcluster.Bucket, client.ListOptions{Prefix: prefix})
	if err != nil || page.NextStartAfter != "" {
		return
	}
	var keys []string
	for _, listed := range page.Tiles {
		keys = append(keys, listed.Key)
	}
	for _, result := range c.client.DeleteBatch(background, simcluster.Bucket, keys) {
		err = cmp.Or(err, result.Err)
	}
	if err != nil {
		err = errNoResponse
	}
	c.recordOperation(history.Operation{Kind: history.DeletePrefix, API: directoryDeleteAPI, Key: prefix}, calledAt, err)
	c.coverage[directoryDeleteAPI]++
}

// failBeforeDirectoryDelete is a failed Zarr write, which a proxy delivers after another process has deleted its array.
func (c *s3Call) failBeforeDirectoryDelete() {
	ticket, err := choose(c.random, c.gateways...).serveTicketRequest(c.drawCallID(), c.request.tile.Key)
	if err != nil {
		return
	}
	c.request.ticket, c.request.invocationID, c.request.tile.Condition = ticket, "", client.Condition{}
	c.recordOutcome("ticketed write", errNoResponse)
	c.observer.deleteDirectory(path.Dir(c.request.tile.Key) + "/")
	c.holdRequest(0)
	_ = c.sendRequest(c.signRequest(c.request))
}

func TestPrefixFenceStopsEarlierTickets(t *testing.T) {
	for _, prefix := range []string{"", "sl", "slide/", ticketKey} {
		for _, hasLocality := range []bool{false, true} {
			t.Run(fmt.Sprintf("%q, hasLocality=%v", prefix, hasLocality), func(t *testing.T) {
				runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 3}, func(r *trial) {
					gateway := r.dialWriter("writer:1")
					kept := r.newTile("other/1", 100)
					if hasLocality {
						kept.Key = "slide/10"
					}
					r.Require(getError(gateway.Put(background, scratchBucket, kept)))
					write := ticketWrite{r, gateway, r.issueTicket(gateway), r.newTile(ticketKey, 100)}
					r.Require(gateway.FencePrefix(background, scratchBucket, prefix))
					if err := write.sendCopy(false); !errors.Is(err, client.ErrRefused) {
						r.Fatalf("the put returned %v, expected ErrRefused", err)
					}
					write.ticket = r.issueTicket(gateway)
					r.Require(write.sendCopy(false))
					r.Require(getError(gateway.Head(background, scratchBucket, kept.Key)))
				})
			})
		}
	}
}

func TestPrefixFenceReachesEveryShardOfALocality(t *testing.T) {
	configure := func(config *node.Config) { config.SplitTileCount = 100 }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		// Its map precedes the split.
		outdated, gateway := r.dialWriter("writer:1"), r.Dial(r.Main, "writer:2")
		findShard := func(key string) clustermap.ShardID {
			return r.Machines[0].Node.Agent.GetMap().FindShard(tile.NewRoutingKey(scratchBucket, key)).ID
		}
		for index := 0; findShard("slide/") == findShard(ticketKey); index++ {
			r.Require(getError(gateway.Put(background, scratchBucket, r.newTile(fmt.Sprintf("slide/0%d", index), 100))))
		}
		r.Require(getError(gateway.Put(background, scratchBucket, r.newTile("slide/2", 100))))
		write := ticketWrite{r, gateway, r.issueTicket(gateway), r.newTile(ticketKey, 100)}
		r.Require(outdated.FencePrefix(background, scratchBucket, "slide/"))
		if err := write.sendCopy(false); !errors.Is(err, client.ErrRefused) {
			r.Fatalf("the put returned %v, expected ErrRefused", err)
		}
	})
}
