package simtest

import (
	"errors"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/router"
	"stripeseal/internal/simcluster"
)

// A proxy has lost the response to a put, and sends the same bytes to another gateway.
func TestResentPutIsNotReportedAsRefused(t *testing.T) {
	for name, event := range map[string]func(*trial){
		"same leader": func(*trial) {},
		"failover":    func(r *trial) { r.findShard()[0].Kill() },
		"restart": func(r *trial) {
			for _, machine := range r.Machines {
				machine.Kill()
			}
			startIfStopped(r.Machines...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTrial(t, simcluster.Options{NodeCount: 5, ShardCount: 1}, func(r *trial) {
				r.Sleep(2 * time.Second)
				source, sentAt, signedAt := r.newTile("slide/0", 100), r.Main.Now(), r.Main.WallTime().Unix()
				sendCopy := func(address string, signatureHash uint32) error {
					gateway := r.Dial(r.Main, address)
					remote := r.newSignedCaller(r.Main.Now() - sentAt + time.Millisecond)
					remote.timing.SignedAt, remote.timing.SignatureHash = signedAt, signatureHash
					return getError(gateway.Put(router.WithCaller(background, remote), simcluster.Bucket, source))
				}
				r.Require(errors.Join(sendCopy("gateway:1", 1), r.observer.deleteTiles(background, source.Key)))
				event(r)
				r.Sleep(3 * time.Second)
				if err := sendCopy("gateway:2", 1); !errors.Is(err, client.ErrUnknownOutcome) {
					r.Fatalf("the second copy returned %v, expected ErrUnknownOutcome", err)
				}
				if err := sendCopy("gateway:3", 2); name != "restart" && !errors.Is(err, client.ErrRefused) {
					r.Fatalf("a put with another signature returned %v, expected ErrRefused", err)
				}
				if err := r.observer.headTile(background, source.Key); !errors.Is(err, client.ErrNotFound) {
					r.Fatalf("Head of the deleted tile returned %v, expected ErrNotFound", err)
				}
			})
		})
	}
}
