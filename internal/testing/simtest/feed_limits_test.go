package simtest

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/node"
	"stripeseal/internal/shard/codec"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// logOutageServer fails the appends to the change log while *isDown.
type logOutageServer struct {
	rpc.Server
	isDown *bool
}

func (s logOutageServer) Handle(method rpc.Method, handler rpc.Handler) {
	s.Server.Handle(method, func(request rpc.Request) ([][]byte, error) {
		if method == rpc.MethodAppendChanges && *s.isDown {
			return nil, context.DeadlineExceeded
		}
		return handler(request)
	})
}

// measureFeedRecords returns the most bytes that one replica has in its records of kind.
func (r *trial) measureFeedRecords(kind byte) (maxSize int) {
	for _, machine := range r.Machines {
		for _, shard := range r.findNewestMap().Shards {
			span := codec.GetShardSpan(shard.ID)
			span.Start, span.End = codec.GetRecordKey(shard.ID, kind), codec.GetRecordKey(shard.ID, kind+1)
			iterator, err := machine.Store.Clone().Attach(r.Main).NewIterator(span)
			r.Require(err)
			size := 0
			for isValid := iterator.SeekGE(span.Start); isValid; isValid = iterator.Next() {
				size += len(iterator.Key()) + len(iterator.Value())
			}
			maxSize = max(maxSize, size)
			r.Require(iterator.Close())
		}
	}
	return maxSize
}

// putFormattedKeys puts count tiles, whose keys have a random number in place of the verb of format.
func (r *trial) putFormattedKeys(format string, count int) (keys []string) {
	tiles := make([]client.Tile, count)
	for index := range tiles {
		keys = append(keys, fmt.Sprintf(format, r.random.Uint64()))
		tiles[index] = r.newTile(keys[index], 16)
	}
	r.Require(r.observer.putTiles(background, tiles...))
	return keys
}

func (r *trial) requireCoveredKeys(changes []client.Change, keys []string) {
	r.T.Helper()
	for _, key := range keys {
		contains := func(keys protocol.KeyRange) bool { return keys.First <= key && key <= keys.Last }
		if !slices.ContainsFunc(changes, func(change client.Change) bool {
			return change.IsPurge && strings.HasPrefix(key, change.Slide) ||
				change.Slide == key[:strings.LastIndexByte(key, '/')+1] && (len(change.Ranges) == 0 || slices.ContainsFunc(change.Ranges, contains))
		}) {
			r.Fatalf("none of %d changes covers the key %q", len(changes), key)
		}
	}
}

func TestOutboxStaysBoundedWhileTheChangeLogIsDown(t *testing.T) {
	t.Parallel()
	const outboxSize, roundCount = 8 << 10, 40
	var isDown bool
	configure := func(config *node.Config) {
		config.ChangeLogLimits.OutboxSize, config.Server = outboxSize, logOutageServer{config.Server, &isDown}
	}
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		reader := startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{})
		isDown = true
		r.putKeys("site/done/a", "site/gone/a", "site/reopened/a", "site/reopened/_SUCCESS")
		r.Require(r.observer.deleteTiles(background, "site/gone/a"))
		// These are more slides than one pass remembers.
		keptKeys := r.putFormattedKeys("kept/s%x/a", 300)
		var keys []string
		for round := range roundCount {
			transient := slices.Concat(r.putFormattedKeys("flat/k%x", 50), r.putFormattedKeys("site/transient/s%x/a", 50))
			r.Require(r.observer.deleteTiles(background, transient...))
			r.putKeys(keptKeys[round*7 : round*7+20]...)
			keys = append(keys, transient...)
			if round == roundCount/2 {
				r.putKeys("site/done/_SUCCESS", "site/reopened/b", "flat/last")
				leader := r.findShard()[0]
				leader.Kill()
				r.Sleep(2 * time.Second)
				leader.Start()
			}
			r.Sleep(2 * time.Second)
			if size := r.measureFeedRecords(codec.OutboxRecordKind); size > 8*outboxSize {
				r.Fatalf("an outbox has %d bytes in round %d, expected at most %d", size, round, 8*outboxSize)
			}
		}
		// The outbox no longer has the name of this slide.
		rewritten := path.Dir(keys[len(keys)/2+99]) + "/"
		r.putKeys(rewritten + "b")
		isDown = false
		changes, events := reader.readToEnd(), map[string]client.Event{}
		r.requireCoveredKeys(changes, slices.Concat(keys, keptKeys))
		r.requireCoveredKeys(slices.DeleteFunc(slices.Clone(changes), func(change client.Change) bool { return change.IsPurge }), []string{rewritten + "a"})
		for _, change := range changes {
			if !change.IsPurge {
				events[change.Slide] = change.Event
			} else if change.Slide != "site/transient/" {
				r.Fatalf("the deleted slides under site/transient/ are reported under %q", change.Slide)
			}
		}
		if actual := fmt.Sprint(events["site/done/"], " ", events["site/gone/"], " ", events["site/reopened/"]); actual != "completed deleted changed" {
			r.Fatalf("the last events are %q, expected completed, deleted and changed", actual)
		}
		if r.Sleep(time.Minute); r.measureFeedRecords(codec.OutboxRecordKind) > 0 {
			r.Fatalf("an outbox has records a minute after their publication")
		}
	})
}

func TestFeedNamesAFewDeletedKeysBetweenOtherChanges(t *testing.T) {
	t.Parallel()
	var isDown bool
	configure := func(config *node.Config) { config.Server = logOutageServer{config.Server, &isDown} }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		reader, keys := startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{}), []string{"s/a", "s/b", "s/c", "s/d", "s/e", "s/f"}
		isDown = true
		r.putKeys(keys...)
		r.Require(r.observer.deleteTiles(background, "s/c", "s/d"))
		r.Sleep(time.Second)
		isDown = false
		changes := reader.readToEnd()
		r.requireCoveredKeys(changes, keys)
		if actual, expected := fmt.Sprint(changes[len(changes)-1].Ranges), "[{s/a s/c} {s/d s/f}]"; actual != expected {
			r.Fatalf("the ranges are %s, expected %s", actual, expected)
		}
	})
}

func TestFlatKeysDoNotExpireTheCursorsOfTheFeed(t *testing.T) {
	t.Parallel()
	const logSize, maxRecordSize = 16 << 10, 2 << 10
	// The low SplitTileCount makes the directory a large slide, whose changes have several ranges.
	configure := func(config *node.Config) { config.ChangeLogLimits.Size, config.SplitTileCount = logSize, 20_000 }
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Configure: configure}, func(r *trial) {
		for range 20 {
			r.putFormattedKeys("flat/k%x", 500)
		}
		reader := startFeedReader(r.Cluster, r.observer.client, client.ChangeOptions{})
		late := *reader
		putRounds := func(format string, count int) (keys []string) {
			for range count {
				keys = append(keys, r.putFormattedKeys(format, 40)...)
				r.Sleep(5 * time.Second)
				if size := r.measureFeedRecords(codec.ChangeLogRecordKind); size > logSize+maxRecordSize {
					r.Fatalf("the change log has %d bytes, expected at most %d and one record", size, logSize)
				}
			}
			return keys
		}
		// The exact ranges of these keys have about three times logSize.
		keys := putRounds("flat/k%x", 60)
		changes := reader.readToEnd()
		if r.requireCoveredKeys(changes, keys); len(changes[len(changes)-1].Ranges) < 20 {
			r.Fatalf("the last change has only the ranges %v", changes[len(changes)-1].Ranges)
		}
		// These records cannot shrink, so they displace the oldest ones.
		putRounds("s%x/a", 20)
		late.requireExpiredCursor("too old")
	})
}
