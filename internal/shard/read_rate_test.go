package shard_test

import (
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/cluster/control"
	"stripeseal/internal/testing/simcluster"
)

func TestConcurrentLargeBatchesAreSlowedToTheReadRate(t *testing.T) {
	const accessKey, rate, tileCount, readerCount = "LIMITEDKEY", 100, 1500, 3
	runModel(t, simcluster.Options{}, func(m *model) {
		m.put(m.newSlide("slide", tileCount)...)
		credential := clustermap.Credential{SecretKey: simcluster.SecretKey, Verbs: []clustermap.Verb{clustermap.VerbRead}, ReadRate: rate}
		_, err := m.Administer(control.AdminRequest{Action: control.CreateCredential, AccessKey: accessKey, Credential: credential})
		m.Require(err)
		reader, err := client.DialTransport(background, m.Main, m.Network.Attach(m.Main, "reader:1", accessKey), client.Config{Addresses: m.GetAddresses()})
		m.Require(err)
		startedAt := m.World.Now()
		sched.RunParallel(m.Main, readerCount, func(int) {
			for _, result := range reader.GetBatch(background, simcluster.Bucket, m.listKeys("")) {
				m.Require(result.Err)
			}
		})
		const expected = readerCount * tileCount / rate * time.Second
		if elapsed := m.World.Now() - startedAt; (elapsed - expected).Abs() > 1500*time.Millisecond {
			m.Fatalf("the batches took %v, expected %v", elapsed, expected)
		}
	})
}
