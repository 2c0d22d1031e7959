package shard_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// slowLink shares bytesPerSecond equally between the requests that are being sent.
type slowLink struct {
	rpc.Transport
	scheduler      sched.Scheduler
	turn           *sched.Semaphore
	bytesPerSecond int
}

func (l slowLink) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	const packetSize = 16 << 10
	for range wire.SumLengths(body) / packetSize {
		l.turn.Acquire(background, 1, sched.Forever)
		sched.Sleep(l.scheduler, packetSize*time.Second/time.Duration(l.bytesPerSecond))
		l.turn.Release(1)
	}
	return l.Transport.Call(ctx, address, method, timeout, body...)
}

func (m *model) dialSlowLink(bytesPerSecond int) *client.Client {
	link := slowLink{m.Admin, m.Main, sched.NewSemaphore(m.Main, 1), bytesPerSecond}
	connected, err := client.DialTransport(background, m.Main, link, client.Config{Addresses: m.GetAddresses()})
	m.Require(err)
	return connected
}

func TestLargeBatchWaitsForItsOwnRequests(t *testing.T) {
	runModel(t, simcluster.Options{}, func(m *model) {
		keys := make([]string, 6*protocol.MaxMutationCount)
		for index := range keys {
			keys[index] = fmt.Sprintf("slide/%016x", m.random.Uint64())
		}
		for _, result := range m.dialSlowLink(125_000).DeleteBatch(background, simcluster.Bucket, keys) {
			m.Require(result.Err)
		}
	})
}

// At 4 Mbit/s, one slide takes longer than a leader remembers a fence.
func TestConcurrentUploadsFinishOnASlowLink(t *testing.T) {
	runModel(t, simcluster.Options{}, func(m *model) {
		uploader := m.dialSlowLink(500_000)
		sched.RunParallel(m.Main, 3, func(index int) {
			tiles := m.newSlide(fmt.Sprint("slide-", index), 4500)
			m.recordPuts(tiles, uploader.Upload(background, simcluster.Bucket, tiles))
		})
		m.verify()
	})
}

// The requests to all shards together take longer than a leader remembers a fence.
func TestPutBatchOverManyShardsFinishesOnASlowLink(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 16}, func(m *model) {
		var tiles []client.Tile
		for index := range 64 {
			tiles = append(tiles, m.newSlide(fmt.Sprint("slide-", index), 120)...)
		}
		m.recordPuts(tiles, m.dialSlowLink(500_000).PutBatch(background, simcluster.Bucket, tiles))
		m.verify()
	})
}

// meteredLink counts the bytes of a client's requests.
type meteredLink struct {
	rpc.Transport
	sentSize *int
}

func (l meteredLink) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	*l.sentSize += wire.SumLengths(body)
	return l.Transport.Call(ctx, address, method, timeout, body...)
}

// The first new slide of a shard's term rejects each fence that is older than its leader's first call to the catalog.
func TestFirstUploadOfATermIsSentOnce(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 4}, func(m *model) {
		var sentSize, contentSize int
		link := meteredLink{slowLink{m.Admin, m.Main, sched.NewSemaphore(m.Main, 1), 5_000_000}, &sentSize}
		uploader, err := client.DialTransport(background, m.Main, link, client.Config{Addresses: m.GetAddresses()})
		m.Require(err)
		for index := range 3 {
			tiles := m.newSlide(fmt.Sprint("slide-", index), 1000)
			for _, added := range tiles {
				contentSize += len(added.Data)
			}
			// This gives the client a fresh fence.
			_, _ = uploader.Head(background, simcluster.Bucket, tiles[0].Key)
			m.recordPuts(tiles, uploader.Upload(background, simcluster.Bucket, tiles))
		}
		if t.Logf("%d bytes were sent for %d", sentSize, contentSize); sentSize > contentSize*11/10 {
			t.Errorf("the requests exceed the contents by over 10%%")
		}
		m.verify()
	})
}
