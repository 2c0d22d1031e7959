package simtest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/base/wire"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/simcluster"
	"stripeseal/internal/transport/protocol"
	"stripeseal/internal/transport/rpc"
)

// sliceResponseDropper loses the first successful response to a slice of a prefix delete, after it has called onApplied.
type sliceResponseDropper struct {
	rpc.Transport
	beforeFirstSlice, onApplied func()
}

func (d *sliceResponseDropper) Call(ctx context.Context, address string, method rpc.Method, timeout time.Duration, body ...[]byte) ([]byte, error) {
	isSlice := method == rpc.MethodDeletePrefix || method == rpc.MethodDeleteLocalities
	if isSlice && d.beforeFirstSlice != nil {
		d.beforeFirstSlice()
		d.beforeFirstSlice = nil
	}
	response, err := d.Transport.Call(ctx, address, method, timeout, body...)
	if onApplied := d.onApplied; isSlice && err == nil && onApplied != nil && protocol.ReadHeader(wire.NewReader(response)).Status == protocol.StatusOK {
		d.onApplied = nil
		onApplied()
		return nil, rpc.ErrTimeout
	}
	return response, err
}

func TestPrefixDeleteWithALostResponseDeletesEachKeyOnce(t *testing.T) {
	t.Parallel()
	for name, layout := range map[string]struct {
		keyFormat string
		tileCount int
	}{"one directory": {"gone/%04d", 1500}, "many directories": {"gone/%04d/tile", 20}} {
		for _, event := range []string{"nothing", "put", "failover", "put and failover"} {
			t.Run(name+"/"+event, func(t *testing.T) {
				runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
					tiles := make([]client.Tile, layout.tileCount)
					for index := range tiles {
						tiles[index] = client.Tile{Key: fmt.Sprintf(layout.keyFormat, index), Data: []byte("old")}
					}
					checkLostSliceResponse(r, tiles, event == "put" || event == "put and failover", event == "failover" || event == "put and failover")
				})
			})
		}
	}
}

func checkBackdatedPutAfterALostSlice(t *testing.T, killsLeader bool) {
	for _, settings := range []clustermap.Settings{{Level: clustermap.Level2}, {Level: clustermap.Level3}} {
		runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1, Settings: settings}, func(r *trial) {
			backdated := client.Tile{Key: "gone/0", Data: []byte("old"), ModifiedAt: time.Unix(1, 0)}
			checkLostSliceResponse(r, []client.Tile{backdated}, true, killsLeader)
		})
	}
}

func TestBackdatedPutSurvivesALostSlice(t *testing.T) { checkBackdatedPutAfterALostSlice(t, false) }

func TestBackdatedPutSurvivesALostSliceAndAFailover(t *testing.T) {
	checkBackdatedPutAfterALostSlice(t, true)
}

// A put that is pending during the scan outlasts the slice, although it is older and has the first key.
func TestPendingPutIsNotTakenForTheEndOfALostSlice(t *testing.T) { checkPendingPuts(t, time.Time{}) }

func TestPendingBackdatedPutIsNotTakenForTheEndOfALostSlice(t *testing.T) {
	checkPendingPuts(t, time.Unix(1, 0))
}

func checkPendingPuts(t *testing.T, modifiedAt time.Time) {
	runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
		writer := r.observer.client
		putTile := func(key string) {
			r.Require(writer.PutBatch(background, simcluster.Bucket, []client.Tile{{Key: key, Data: []byte("tile")}})[0].Err)
		}
		dropper := &sliceResponseDropper{Transport: r.Network.Attach(r.Main, "deleter:1", simcluster.AccessKey), onApplied: func() {
			for _, key := range []string{"gone/a0000", "gone/a1099"} {
				_, _, err := writer.Get(background, simcluster.Bucket, key)
				r.Require(err)
			}
			putTile("gone/b")
		}}
		dropper.beforeFirstSlice = func() {
			for _, follower := range r.findShard()[1:] {
				r.Network.SetExtraLatency(follower.Address, 20*time.Millisecond)
			}
			r.Main.Go(func() {
				r.Sleep(20 * time.Millisecond)       // The scan follows a round trip of 40 ms.
				pending := make([]client.Tile, 1100) // They exceed one slice.
				for index := range pending {
					pending[index] = client.Tile{Key: fmt.Sprintf("gone/a%04d", index), Data: []byte("tile"), ModifiedAt: modifiedAt}
				}
				writer.PutBatch(background, simcluster.Bucket, pending)
			})
		}
		putTile("gone/b")
		r.Sleep(time.Second)
		deleter, err := client.DialTransport(background, r.Main, dropper, client.Config{Addresses: r.GetAddresses()})
		r.Require(err)
		_, err = deleter.DeletePrefix(background, simcluster.Bucket, "gone/", time.Time{})
		if _, _, getErr := writer.Get(background, simcluster.Bucket, "gone/b"); getErr != nil || err != nil {
			r.Fatalf("the delete returned %v and the get of the new tile %v, expected success and the tile", err, getErr)
		}
	})
}

func checkLostSliceResponse(r *trial, tiles []client.Tile, putsAgain, killsLeader bool) {
	writer, key := r.observer.client, tiles[0].Key
	for _, result := range writer.PutBatch(background, simcluster.Bucket, tiles) {
		r.Require(result.Err)
	}
	r.Sleep(time.Second)
	dropper := &sliceResponseDropper{Transport: r.Network.Attach(r.Main, "deleter:1", simcluster.AccessKey), onApplied: func() {
		if putsAgain {
			if _, _, err := writer.Get(background, simcluster.Bucket, key); !errors.Is(err, client.ErrNotFound) {
				r.Fatalf("the get after the first slice returned %v, expected ErrNotFound", err)
			}
			r.Require(writer.PutBatch(background, simcluster.Bucket, tiles[:1])[0].Err)
		}
		if killsLeader {
			leader := r.findShard()[0]
			leader.Kill()
			sched.Sleep(r.Main, time.Second)
			leader.Start()
		}
	}}
	deleter, err := client.DialTransport(background, r.Main, dropper, client.Config{Addresses: r.GetAddresses()})
	r.Require(err)
	deletedCount, err := deleter.DeletePrefix(background, simcluster.Bucket, "gone/", time.Time{})
	_, _, getErr := writer.Get(background, simcluster.Bucket, key)
	switch {
	case dropper.onApplied != nil:
		r.Fatalf("no response was lost")
	case putsAgain && getErr != nil:
		r.Fatalf("the delete returned %v and the get of the new tile %v, expected the tile", err, getErr)
	case err != nil || deletedCount != len(tiles):
		r.Fatalf("the delete returned %d and %v, expected %d", deletedCount, err, len(tiles))
	}
}
