package simtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/testing/simcluster"
)

const ticketKey = "slide/1"

// ticketWrite is a put of ticketKey in scratchBucket, of which gateways can receive any number of copies.
type ticketWrite struct {
	*trial
	gateway *client.Client
	ticket  router.Ticket
	source  client.Tile
}

func (r *trial) newTicketWrite() ticketWrite {
	gateway := r.dialWriter("writer:1")
	r.Require(getError(gateway.Put(background, scratchBucket, r.newTile("slide/other", 100))))
	return ticketWrite{r, gateway, r.issueTicket(gateway), r.newTile(ticketKey, 100)}
}

func (r *trial) issueTicket(gateway *client.Client) router.Ticket {
	text, issueError := gateway.IssueWriteTicket(background, "call", scratchBucket, []string{ticketKey})
	ticket, err := router.ParseTicket(text)
	r.Require(errors.Join(issueError, err))
	return ticket
}

// sendCopy sends a request in which no clock shows a delay.
func (w ticketWrite) sendCopy(isResolving bool) error {
	request := &router.TicketRequest{Ticket: w.ticket, IsResolving: isResolving}
	remote := w.newSignedCaller(0)
	remote.timing.StartedAt, remote.timing.Deadline = w.Main.Now()-5*time.Second, w.Main.Now()+time.Hour
	ctx := router.WithTicket(router.WithCaller(context.Background(), remote), request)
	return getError(w.gateway.Put(ctx, scratchBucket, w.source))
}

// expireFence writes another key until the leader has forgotten the ticket's fence, and all results and refusals since.
func (w ticketWrite) expireFence() {
	for range 15 {
		w.Sleep(5 * time.Second)
		putOther := func() { w.Require(getError(w.gateway.Put(background, scratchBucket, w.newTile("slide/other", 100)))) }
		w.runParallel(putOther, putOther)
	}
}

func TestWriteWithOldTicketSucceeds(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		write := r.newTicketWrite()
		write.expireFence()
		r.Require(write.sendCopy(false))
		r.Require(getError(write.gateway.Head(background, scratchBucket, ticketKey)))
	})
}

func TestWriteWithTicketSucceedsWithASlowClock(t *testing.T) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		r.Require(getError(r.dialWriter("writer:2").Put(background, scratchBucket, r.newTile(ticketKey, 100))))
		gateway := r.Dial(r.Main, "writer:1")
		request := &router.TicketRequest{Ticket: r.issueTicket(gateway)}
		ctx := router.WithTicket(router.WithCaller(background, r.newSignedCaller(time.Minute)), request)
		r.Require(getError(gateway.Put(ctx, scratchBucket, r.newTile(ticketKey, 100))))
	})
}

func TestWriteWithTicketIsStoppedAtAnyAge(t *testing.T) {
	for name, stop := range map[string]func(ticketWrite) error{
		"delete": func(w ticketWrite) error { return w.gateway.Delete(background, scratchBucket, ticketKey) },
		"applied and deleted": func(w ticketWrite) error {
			return errors.Join(w.sendCopy(false), w.gateway.Delete(background, scratchBucket, ticketKey))
		},
		"prefix delete": func(w ticketWrite) error { return w.emptyScratchBucket() },
		"resolution": func(w ticketWrite) error {
			if err := w.sendCopy(true); !errors.Is(err, router.ErrNotApplied) {
				w.Fatalf("the resolution returned %v, expected ErrNotApplied", err)
			}
			return nil
		},
	} {
		for _, settings := range []clustermap.Settings{{Level: clustermap.Level2}, {Level: clustermap.Level3}} {
			t.Run(fmt.Sprintf("%s, level %d", name, settings.Level), func(t *testing.T) {
				runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: settings}, func(r *trial) {
					write := r.newTicketWrite()
					r.Require(stop(write))
					write.expireFence()
					// After a refusal, the client would apply the write again.
					putError, expected := write.sendCopy(false), client.ErrRefused
					if name == "applied and deleted" {
						expected = client.ErrUnknownOutcome
					}
					if _, err := write.gateway.Head(background, scratchBucket, ticketKey); !errors.Is(err, client.ErrNotFound) || !errors.Is(putError, expected) {
						r.Fatalf("the put returned %v and Head returned %v, expected %v and ErrNotFound", putError, err, expected)
					}
				})
			})
		}
	}
}

func TestCallWithTicketChangesAKeyOnce(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
			write := r.newTicketWrite()
			r.Require(errors.Join(write.sendCopy(false), write.gateway.Delete(background, scratchBucket, ticketKey)))
			if hasFailover {
				r.findShard()[0].Kill()
			}
			// The call's next request has a new ticket, and its write has other keys and another method.
			renewed := r.issueTicket(write.gateway)
			ctx := router.WithTicket(background, &router.TicketRequest{Ticket: renewed})
			putError := write.gateway.Upload(ctx, scratchBucket, []client.Tile{write.source, r.newTile("slide/2", 100)})[0].Err
			if _, err := write.gateway.Head(background, scratchBucket, ticketKey); !errors.Is(err, client.ErrNotFound) || !errors.Is(putError, client.ErrUnknownOutcome) {
				r.Fatalf("the upload returned %v and Head returned %v, expected ErrUnknownOutcome and ErrNotFound", putError, err)
			}
		})
	}
}

// A proxy may resend a request whose response it has lost. A refusal of that copy would make the client repeat the write.
func TestCopyWithOutdatedTicketReportsEarlierEffect(t *testing.T) {
	for name, outdate := range map[string]func(*trial){
		"failover": func(r *trial) { r.findShard()[0].Kill() },
		"split": func(r *trial) {
			for index := 0; len(r.Machines[0].Node.Agent.GetMap().Shards) < 3; index++ {
				r.Require(r.observer.putTiles(background, r.newTile(fmt.Sprintf("present-%d/0", index), 100)))
			}
		},
	} {
		for _, isApplied := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, applied %t", name, isApplied), func(t *testing.T) {
				runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 100 }}, func(r *trial) {
					write := r.newTicketWrite()
					var tiles []client.Tile
					for index := range 12 {
						tiles = append(tiles, r.newTile(fmt.Sprintf("copied-%d/0", index), 100))
					}
					ctx := router.WithTicket(background, &router.TicketRequest{Ticket: write.ticket})
					if isApplied {
						r.Require(write.gateway.Upload(ctx, scratchBucket, tiles)[0].Err)
					}
					outdate(r)
					for _, result := range r.Dial(r.Main, "writer:2").Upload(ctx, scratchBucket, tiles) {
						if isApplied && result.Err != nil || !isApplied && !errors.Is(result.Err, client.ErrRefused) {
							r.Fatalf("the copy returned %v, expected success if it was applied, or else ErrRefused", result.Err)
						}
					}
				})
			})
		}
	}
}
