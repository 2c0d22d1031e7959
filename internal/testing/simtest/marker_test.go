package simtest

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/router"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
)

// These tests show that a marker completes exactly the state that its sender has verified, or nothing.

// markedSlide is a slide in scratchBucket.
type markedSlide struct {
	*trial
	name string
	// keys has the first tiles. Of a slide that spans shards, the last one is in another shard than the marker.
	keys []string
}

var markedSlideShapes = []struct {
	name      string
	tileCount int
}{{"small/", 3}, {"cases/0017/", 3}, {"spanning/", 200}}

func getMarkerOptions(seed uint64) simcluster.Options {
	return simcluster.Options{Seed: seed, NodeCount: 5, ShardCount: 1, Configure: func(config *node.Config) { config.SplitTileCount = 60 }}
}

// runWithMarkedSlides runs scenario for a slide without a record, a nested one, and one that spans shards.
func runWithMarkedSlides(t *testing.T, options simcluster.Options, scenario func(s markedSlide)) {
	t.Parallel()
	for _, shape := range markedSlideShapes {
		t.Run(shape.name, func(t *testing.T) {
			runTrial(t, options, func(r *trial) {
				r.Require(r.observer.client.CreateBucket(background, scratchBucket))
				scenario(r.createMarkedSlide(shape.name, shape.tileCount))
			})
		})
	}
}

func (r *trial) createMarkedSlide(name string, tileCount int) markedSlide {
	s := markedSlide{trial: r, name: name}
	for index := range tileCount {
		s.keys = append(s.keys, fmt.Sprintf("%stile-%03d", name, index))
		r.Require(getError(r.observer.client.Put(background, scratchBucket, r.newTile(s.keys[index], 20))))
	}
	if tileCount > tileindex.MinSlideTileCount {
		r.waitUntil(func() error {
			if current := r.findNewestMap(); len(current.Shards) < 3 || len(current.PendingShards) > 0 {
				return errors.New("the slide has not split")
			}
			return nil
		})
	}
	r.Sleep(5 * time.Second)
	return s
}

func (s markedSlide) getMarker() client.Tile { return client.Tile{Key: s.name + tile.CompletionMarker} }

func (s markedSlide) readState() client.SlideState {
	s.T.Helper()
	states, err := s.observer.client.ReadSlideStates(background, scratchBucket, []string{s.name})
	s.Require(err)
	return states[0]
}

// requireCompletion asks both the state and the feed.
func (s markedSlide) requireCompletion(isExpected bool, after string) {
	s.T.Helper()
	page, err := s.observer.client.ReadChanges(background, scratchBucket, client.ChangeOptions{Prefix: s.name, IsPresentOnly: true})
	for s.Require(err); page.HasMore; s.Require(err) {
		earlier := page.Changes
		page, err = s.observer.client.ReadChanges(background, scratchBucket, client.ChangeOptions{Prefix: s.name, IsPresentOnly: true, Cursor: page.Cursor})
		page.Changes = append(earlier, page.Changes...)
	}
	isInFeed := slices.ContainsFunc(page.Changes, func(change client.Change) bool {
		return change.Slide == s.name && change.Event == client.EventCompleted
	})
	if state := s.readState(); state.IsComplete != isExpected || isInFeed != isExpected {
		s.Fatalf("after %s, the state is %+v and the feed has %+v; expected completion: %t", after, state, page.Changes, isExpected)
	}
}

func (s markedSlide) putTile(ctx context.Context, source client.Tile) error {
	return getError(s.observer.client.Put(ctx, scratchBucket, source))
}

func (s markedSlide) deleteLastTile() {
	s.T.Helper()
	s.Require(s.observer.client.Delete(background, scratchBucket, s.keys[len(s.keys)-1]))
}

func TestAbandonedMarkerCompletesNoLaterChange(t *testing.T) {
	t.Parallel()
	// Each function starts a put whose caller then gives up, and returns the function that lets it arrive.
	for name, abandon := range map[string]func(s markedSlide, gateway *client.Client) func(){
		"delayed message": func(s markedSlide, gateway *client.Client) func() {
			s.Require(getError(gateway.Head(background, scratchBucket, s.keys[0])))
			s.Require(gateway.Delete(background, scratchBucket, s.name+tile.CompletionMarker))
			s.Network.SetExtraLatency("writer:1", time.Second)
			ctx, cancel := context.WithCancel(background)
			s.Main.Go(func() { _, _ = gateway.Put(ctx, scratchBucket, s.getMarker()) })
			s.Sleep(10 * time.Millisecond)
			cancel()
			return func() { s.Sleep(10 * time.Second) }
		},
		"paused gateway":        func(s markedSlide, gateway *client.Client) func() { return s.abandonMarker(gateway, false, false) },
		"proxy":                 func(s markedSlide, gateway *client.Client) func() { return s.abandonMarker(gateway, true, false) },
		"proxy and new leaders": func(s markedSlide, gateway *client.Client) func() { return s.abandonMarker(gateway, true, true) },
		"archive in a proxy":    func(s markedSlide, gateway *client.Client) func() { return s.abandonArchive(gateway, s.getMarker()) },
		"ticket": func(s markedSlide, gateway *client.Client) func() {
			ctx := s.issueMarkerTicket(gateway)
			return func() { _, _ = gateway.Put(ctx, scratchBucket, s.getMarker()) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
				release := abandon(s, s.Dial(s.Main, "writer:1"))
				s.Sleep(minCallerTimeout + 10*time.Millisecond)
				s.deleteLastTile()
				release()
				s.requireCompletion(false, "an abandoned marker")
				s.Require(s.putTile(router.WithCaller(background, newRemoteCaller(s.Main, time.Millisecond)), s.getMarker()))
				s.requireCompletion(true, "a new marker")
			})
		})
	}
}

func (s markedSlide) abandonMarker(gateway *client.Client, isInProxy, restartsNodes bool) (release func()) {
	newCaller := s.abandonBehindProxy(isInProxy)
	return func() {
		if s.Sleep(protocol.MaxFreshSignatureAge); restartsNodes {
			s.restartMachines()
		}
		_, _ = gateway.Put(router.WithCaller(background, newCaller()), scratchBucket, s.getMarker())
	}
}

// abandonArchive stores each member in a write of its own, as a tar upload does with its markers.
func (s markedSlide) abandonArchive(gateway *client.Client, members ...client.Tile) (release func()) {
	newCaller := s.abandonBehindProxy(true)
	return func() {
		s.Sleep(protocol.MaxFreshSignatureAge)
		s.uploadInSteps(router.WithCaller(background, newCaller()), gateway, members)
	}
}

func (s markedSlide) uploadInSteps(ctx context.Context, gateway *client.Client, members []client.Tile) {
	for _, member := range members {
		if gateway.Upload(ctx, scratchBucket, []client.Tile{member})[0].Err != nil {
			return
		}
	}
}

func TestSlowArchiveCompletesItsOwnTiles(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		s.uploadInSteps(s.startLateCall().ctx, s.observer.client, []client.Tile{s.newTile(s.name+"tile-new", 20), s.getMarker()})
		s.requireCompletion(true, "a late archive")
	})
}

// The archive's own tiles follow the delete in its shard.
func TestAbandonedArchiveCompletesNoLaterChange(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		release := s.abandonArchive(s.Dial(s.Main, "writer:1"), s.newTile(s.name+"tile-new", 20), s.newTile(s.name+"tile-newer", 20), s.getMarker())
		s.Sleep(minCallerTimeout + 10*time.Millisecond)
		s.deleteLastTile()
		release()
		s.requireCompletion(false, "an abandoned archive")
		s.uploadInSteps(s.startLateCall().ctx, s.observer.client, []client.Tile{s.newTile(s.name+"tile-new", 20), s.getMarker()})
		s.requireCompletion(true, "a later archive")
	})
}

// The archive's own tiles hide the delete from a leader that has not applied it in its term, or has forgotten its key.
func TestAbandonedArchiveCompletesNoChangeOutsideTheHistory(t *testing.T) {
	t.Parallel()
	restart := markedSlide.restartMachines
	for name, steps := range map[string]struct {
		beforeTiles, afterTiles func(markedSlide)
		tileCount               int
	}{
		"new leaders before the tile": {beforeTiles: restart, tileCount: 1},
		"new leaders after the tile":  {afterTiles: restart, tileCount: 1},
		"many writes":                 {tileCount: 300},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
				gateway, newCaller := s.Dial(s.Main, "writer:1"), s.abandonBehindProxy(true)
				s.Sleep(minCallerTimeout + 10*time.Millisecond)
				s.deleteLastTile()
				if s.Sleep(protocol.MaxFreshSignatureAge); steps.beforeTiles != nil {
					steps.beforeTiles(s)
				}
				ctx := router.WithCaller(background, newCaller())
				for index := range steps.tileCount {
					s.uploadInSteps(ctx, gateway, []client.Tile{s.newTile(fmt.Sprint(s.name, "tile-new", index%2), 20)})
				}
				if steps.afterTiles != nil {
					steps.afterTiles(s)
				}
				s.uploadInSteps(ctx, gateway, []client.Tile{s.getMarker()})
				s.requireCompletion(false, "an abandoned archive")
				s.uploadInSteps(s.startLateCall().ctx, s.observer.client, []client.Tile{s.newTile(s.name+"tile-new", 20), s.getMarker()})
				s.requireCompletion(true, "a later archive")
			})
		})
	}
}

func TestArchiveWithASlowClockCompletesANewSlideUnderNewLeaders(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		s.restartMachines()
		s.Sleep(time.Second)
		s.name = "new/"
		s.uploadInSteps(router.WithCaller(background, s.newSignedCaller(time.Minute)), s.observer.client, []client.Tile{s.newTile("new/0", 20), s.newTile("new/1", 20), s.getMarker()})
		s.requireCompletion(true, "an archive with a slow clock")
	})
}

func (s markedSlide) restartMachines() {
	s.killAll()
	startIfStopped(s.Machines...)
	s.WaitUntilHealthy()
}

func (s markedSlide) issueTicket(gateway *client.Client, key string) *router.TicketRequest {
	text, issueError := gateway.IssueWriteTicket(background, fmt.Sprint("call-", s.random.Uint64()), scratchBucket, []string{key})
	ticket, err := router.ParseTicket(text)
	s.Require(errors.Join(issueError, err))
	return &router.TicketRequest{Ticket: ticket}
}

// issueMarkerTicket returns the context of a request in which no clock shows a delay.
func (s markedSlide) issueMarkerTicket(gateway *client.Client) context.Context {
	ticket, remote := s.issueTicket(gateway, s.getMarker().Key), s.newSignedCaller(0)
	remote.timing.Deadline = s.Main.Now() + time.Hour
	return router.WithTicket(router.WithCaller(background, remote), ticket)
}

func TestMarkerOfAnyCallerCompletesAQuietSlide(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		for _, attempt := range []struct {
			name       string
			newContext func() context.Context
		}{
			{"a marker with a ticket", func() context.Context { return s.issueMarkerTicket(s.observer.client) }},
			{"a late marker", func() context.Context { return s.startLateCall().ctx }},
			{"a marker with a slow clock", func() context.Context { return router.WithCaller(background, s.newSignedCaller(5*time.Second)) }},
		} {
			s.Require(s.putTile(background, s.newTile(s.keys[len(s.keys)-1], 20)))
			if err := s.putTile(attempt.newContext(), s.getMarker()); errors.Is(err, client.ErrRefused) {
				s.requireCompletion(false, "the refusal of "+attempt.name)
				s.Require(s.putTile(attempt.newContext(), s.getMarker()))
			} else {
				s.Require(err)
			}
			s.requireCompletion(true, attempt.name)
		}
	})
}

func TestConcurrentMarkersAreAcknowledgedOnceTheSlideIsComplete(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		for range 10 {
			s.Require(s.putTile(background, s.newTile(choose(s.random, s.keys...), 20)))
			sched.RunParallel(s.Main, 8, func(int) {
				s.Sleep(s.drawDuration(10 * time.Millisecond))
				s.Require(s.putTile(background, s.getMarker()))
				s.requireCompletion(true, "a concurrent marker")
			})
		}
	})
}

func TestMarkerSucceedsWhileItsSlideKeepsChanging(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		isStored := false
		sched.RunParallel(s.Main, 9, func(index int) {
			for index > 0 && !isStored {
				s.Require(s.putTile(background, s.newTile(fmt.Sprint(s.keys[len(s.keys)-1], "-", index), 20)))
			}
			if index == 0 {
				s.Sleep(20 * time.Millisecond)
				s.Require(s.putTile(background, s.getMarker()))
				isStored = true
			}
		})
	})
}

func TestFailedMarkerCompletesNoSlide(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		s.Require(s.putTile(background, s.getMarker()))
		before := s.readState()
		s.deleteLastTile()
		for _, condition := range []client.Condition{{IfAbsent: true}, {IfSlideVersion: before.Version}} {
			marker := s.getMarker()
			marker.Condition = condition
			if err := s.putTile(background, marker); !errors.Is(err, client.ErrConditionFailed) {
				s.Fatalf("the marker with %+v has the error %v, expected ErrConditionFailed", condition, err)
			}
			s.requireCompletion(false, "a failed condition")
		}
		if after := s.readState(); before.TileCount != int64(len(s.keys)) || after.TileCount != before.TileCount-1 || !after.HasMarker {
			s.Fatalf("the states around the delete of one of %d tiles are %+v and %+v", len(s.keys), before, after)
		}
	})
}

func TestMarkerSetsEitherCompletionEvenIfItIsProtected(t *testing.T) {
	runWithMarkedSlides(t, getMarkerOptions(1), func(s markedSlide) {
		createOnly := router.ChangeWriteOptions(background, func(options *router.WriteOptions) { options.IsCreateOnly = true })
		for _, ctx := range []context.Context{background, createOnly} {
			for _, completes := range []bool{false, true, false} {
				marker := s.getMarker()
				marker.CompletesNoSlide = !completes
				s.Require(s.putTile(ctx, marker))
				s.requireCompletion(completes, fmt.Sprintf("a marker with CompletesNoSlide %t", !completes))
			}
		}
	})
}

func TestOnlyAMarkerThatCompletesNoSlideNeedsLevel4(t *testing.T) {
	options := getMarkerOptions(1)
	options.Settings.Level = clustermap.Level3
	runWithMarkedSlides(t, options, func(s markedSlide) {
		incomplete, verified := s.getMarker(), s.getMarker()
		incomplete.CompletesNoSlide, verified.Condition.IfSlideVersion = true, s.readState().Version
		if err := s.putTile(background, incomplete); !errors.Is(err, errors.ErrUnsupported) {
			s.Fatalf("the put has the error %v, expected ErrUnsupported", err)
		}
		s.Require(s.putTile(background, verified))
		s.requireCompletion(true, "a verified marker")
	})
}

// slideDigest is a hash of the keys and ETags of a slide, without its marker.
type slideDigest [md5.Size]byte

// readDigest returns the state of the slide, and then what a listing has.
func (s markedSlide) readDigest(reader *client.Client) (state client.SlideState, digest slideDigest, err error) {
	states, err := reader.ReadSlideStates(background, scratchBucket, []string{s.name})
	if err != nil {
		return state, digest, err
	}
	page, err := reader.List(background, scratchBucket, client.ListOptions{Prefix: s.name})
	var listing []byte
	for _, info := range page.Tiles {
		if !tile.IsCompletionMarker(info.Key) {
			listing = append(append(listing, info.Key...), info.MD5[:]...)
		}
	}
	return states[0], md5.Sum(listing), err
}

// Verifiers list a slide and put its marker, while other clients change it, and nodes pause and die.
func TestCompleteSlideHasAVerifiedStateUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			options := getMarkerOptions(seed)
			options.Settings.Level = choose(rand.New(rand.NewPCG(seed, 0)), clustermap.Level3, clustermap.Level4, clustermap.Level4)
			runWithMarkedSlides(t, options, checkCompletionsUnderFaults)
		})
	}
}

func checkCompletionsUnderFaults(s markedSlide) {
	isVerified, completeCount, endAt := map[slideDigest]bool{}, 0, s.Main.Now()+15*time.Second
	repeat := func(address string, maxPause time.Duration, step func(*client.Client)) func() {
		sender := s.Dial(s.Main, address)
		return func() {
			for ; s.Main.Now() < endAt; s.Sleep(s.drawDuration(maxPause)) {
				step(sender)
			}
		}
	}
	verify := func(sender *client.Client) {
		if state, digest, err := s.readDigest(sender); err == nil && !state.IsComplete {
			s.Sleep(s.drawDuration(300 * time.Millisecond))
			marker := s.getMarker()
			isVerified[digest], marker.Condition.IfSlideVersion = true, state.Version
			_, _ = sender.Put(background, scratchBucket, marker) // The observer checks any outcome.
		}
	}
	change := func(sender *client.Client) {
		if s.Sleep(s.drawDuration(time.Second)); s.drawBool(0.3) {
			_ = sender.Delete(background, scratchBucket, choose(s.random, s.keys...))
		} else {
			_, _ = sender.Put(background, scratchBucket, s.newTile(choose(s.random, s.keys...), 20))
		}
	}
	observe := func(sender *client.Client) {
		before, digest, err := s.readDigest(sender)
		after, afterError := sender.ReadSlideStates(background, scratchBucket, []string{s.name})
		if err != nil || afterError != nil || !before.IsComplete || after[0] != before {
			return
		} else if completeCount++; !isVerified[digest] {
			s.Fatalf("the slide is complete in the state %+v, which no sender of a marker has listed", before)
		}
	}
	disturb := func(*client.Client) {
		machine := s.chooseMachines(1)[0]
		if s.Sleep(2 * time.Second); s.drawBool(0.3) {
			machine.Kill()
			machine.Start()
			return
		}
		machine.Process.Pause()
		s.Sleep(s.drawDuration(2 * time.Second))
		machine.Process.Resume()
	}
	s.runParallel(repeat("verifier:1", 100*time.Millisecond, verify), repeat("verifier:2", 100*time.Millisecond, verify),
		repeat("writer:1", time.Second, change), repeat("reader:1", 200*time.Millisecond, observe), repeat("faults:1", time.Second, disturb))
	if completeCount == 0 {
		s.Fatalf("the observer has never seen the slide complete")
	}
}
