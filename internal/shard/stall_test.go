package shard_test

import (
	"crypto/md5"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/node"
	"stripeseal/internal/shard"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// findOnlyLeader returns the leader of a cluster that has one shard.
func (m *model) findOnlyLeader() (*simcluster.Machine, shard.LeaderHooks) {
	for _, machine := range m.Machines {
		if !machine.IsRunning() {
			continue
		}
		if hooks := machine.Node.Shards.ListLeaderHooks(); len(hooks) > 0 {
			return machine, hooks[0]
		}
	}
	m.Fatalf("no machine leads the shard")
	return nil, shard.LeaderHooks{}
}

func (m *model) sendWrite(method rpc.Method, request *protocol.WriteRequest) protocol.Header {
	machine, _ := m.findOnlyLeader()
	shardID := wire.AppendUvarint(nil, machine.Node.Agent.GetMap().Shards[0].ID)
	response, err := m.Admin.Call(background, machine.Address, method, 5*time.Second, append([][]byte{shardID}, request.Encode()...)...)
	m.Require(err)
	return protocol.ReadHeader(wire.NewReader(response))
}

// applyRawWrite stores tiles with one request, which it returns.
func (m *model) applyRawWrite(method rpc.Method, tiles []client.Tile) *protocol.WriteRequest {
	request := &protocol.WriteRequest{ID: protocol.RequestID{1}, Bucket: simcluster.Bucket}
	request.Fence = m.sendWrite(rpc.MethodWrite, request).Fence
	for _, added := range tiles {
		info := tile.Info{Size: len(added.Data), Checksum: wire.Checksum(added.Data), MD5: md5.Sum(added.Data)}
		request.Mutations = append(request.Mutations, protocol.Mutation{Kind: protocol.MutationPut, Key: added.Key, Data: added.Data, Info: info})
	}
	if header := m.sendWrite(method, request); header.Status != protocol.StatusOK {
		m.Fatalf("the write returned %+v", header)
	}
	return request
}

func TestRetryNeedsNoStagingWindow(t *testing.T) {
	for name, method := range map[string]rpc.Method{"staged": rpc.MethodWrite, "direct": rpc.MethodWriteDirect} {
		t.Run(name, func(t *testing.T) {
			runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
				m.put(m.newTile("slide/12/first", 100))
				request := m.applyRawWrite(method, m.newSlide("slide", 300))
				_, leader := m.findOnlyLeader()
				leader.FillStagingWindow()
				startedAt := m.World.Now()
				header := m.sendWrite(method, request)
				if elapsed := m.World.Now() - startedAt; header.Status != protocol.StatusOK || elapsed > 100*time.Millisecond {
					m.Fatalf("the retry returned %+v after %v", header, elapsed)
				}
			})
		})
	}
}

// observedStore calls onNext for each step of an iterator.
type observedStore struct {
	kv.Store
	onNext *func()
}

type observedIterator struct {
	kv.Iterator
	onNext *func()
}

func (s observedStore) NewIterator(span kv.Span) (kv.Iterator, error) {
	iterator, err := s.Store.NewIterator(span)
	return observedIterator{iterator, s.onNext}, err
}

func (i observedIterator) Next() bool {
	if *i.onNext != nil {
		(*i.onNext)()
	}
	return i.Iterator.Next()
}

func newObservedOptions(onNext *func()) simcluster.Options {
	return simcluster.Options{ShardCount: 1, Configure: func(config *node.Config) { config.Store = observedStore{config.Store, onNext} }}
}

func TestResultLogIsReadWithoutTheProposerMutex(t *testing.T) {
	const writeCount = 200
	var onNext func()
	runModel(t, newObservedOptions(&onNext), func(m *model) {
		for index := range writeCount {
			m.put(m.newTile(fmt.Sprint("slide/12/", index), 100))
		}
		request := m.applyRawWrite(rpc.MethodWrite, m.newSlide("slide", 1))
		previous, _ := m.findOnlyLeader()
		previous.Kill()
		m.Sleep(3 * time.Second)
		_, leader := m.findOnlyLeader()
		stepCount, lockedCount := 0, 0
		onNext = func() {
			stepCount++
			if leader.IsProposerLocked() {
				lockedCount++
			}
		}
		if header := m.sendWrite(rpc.MethodWrite, request); header.Status != protocol.StatusOK || stepCount == 0 || lockedCount > 0 {
			m.Fatalf("the retry returned %+v after reading %d records, %d of them with the mutex", header, stepCount, lockedCount)
		}
	})
}

func TestSearchForTheMiddleKeyEndsWithItsAnswer(t *testing.T) {
	const tileCount = 30000
	var onNext func()
	runModel(t, newObservedOptions(&onNext), func(m *model) {
		tiles := make([]client.Tile, tileCount)
		for index := range tiles {
			tiles[index].Key = fmt.Sprint("slide/12/", index)
		}
		m.upload(tiles)
		_, leader := m.findOnlyLeader()
		stepCount := 0
		onNext = func() { stepCount++ }
		if _, err := leader.FindMiddleKey(tileCount); err != nil || stepCount < tileCount/2 || stepCount > tileCount*3/4 {
			m.Fatalf("the search visited %d of %d keys, and returned %v", stepCount, tileCount, err)
		}
	})
}

func TestImportingChildServesNoClient(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
		cached := m.newTile("slide/12/cached", 100)
		m.put(cached)
		m.verify()
		_, leader := m.findOnlyLeader()
		m.Require(leader.BeginImport())
		_, listErr := m.client.List(background, simcluster.Bucket, client.ListOptions{})
		readErr := m.client.GetBatch(background, simcluster.Bucket, []string{cached.Key})[0].Err
		deleteErr := m.client.Delete(background, simcluster.Bucket, cached.Key)
		if listErr == nil || readErr == nil || deleteErr == nil {
			m.Fatalf("a listing, a read and a delete returned %v, %v and %v, expected errors", listErr, readErr, deleteErr)
		}
	})
}
