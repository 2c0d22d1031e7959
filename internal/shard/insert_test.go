package shard_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/testing/simcluster"
)

// The other writes keep the client's fence current, so that no fence separates the two puts of a key.
func TestOverlappingPutsOfANewKeyAreNotBothInserts(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
		const writerCount, keyCount = 8, 200
		createdCounts := make([]int, keyCount)
		sched.RunParallel(m.Main, writerCount, func(int) {
			for index := range keyCount {
				m.Sleep(time.Duration(m.random.IntN(500)) * time.Microsecond)
				created := m.newTile(fmt.Sprint("slide/", index), 1000)
				created.Condition.IfAbsent = true
				if _, err := m.client.Put(background, simcluster.Bucket, created); err == nil {
					m.tiles[created.Key] = created.Data
					createdCounts[index]++
				} else if !errors.Is(err, client.ErrConditionFailed) {
					t.Error(err)
				}
			}
		})
		for index, count := range createdCounts {
			if count != 1 {
				m.Fatalf("tile %d was created %d times", index, count)
			}
		}
		m.verify()
	})
}

func TestSealKeepsChangedAndLargeAttributes(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
		tiles := m.newSlide("slide", 400)
		tiles[17].Attributes.ContentType = strings.Repeat("x", 300)
		m.put(tiles[:20]...)
		tiles[3].Attributes.ContentType = "image/png"
		_, err := m.client.SetAttributes(background, simcluster.Bucket, tiles[3].Key, tiles[3].Attributes, client.Condition{})
		m.Require(err)
		m.put(tiles[20:]...)
		m.Sleep(2 * time.Second)
		if current := m.verify(); current.StagedBytes > current.LiveBytes/4 {
			m.Fatalf("%d of %d bytes are still staged", current.StagedBytes, current.LiveBytes)
		}
		for _, expected := range tiles {
			info, err := m.client.Head(background, simcluster.Bucket, expected.Key)
			if m.Require(err); info.Attributes.ContentType != expected.Attributes.ContentType {
				m.Fatalf("%s has the content type %q, expected %q", expected.Key, info.Attributes.ContentType, expected.Attributes.ContentType)
			}
		}
	})
}

// Each term builds its key filter from a scan of the earlier tiles, and from the puts that overlap or follow the scan.
func TestKeyFilterHasEveryTileOfItsSlide(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
		const termCount, keyCount, writerCount = 2, 300, 8
		for term := range termCount {
			m.restartAll()
			sched.RunLimited(m.Main, keyCount, writerCount, func(index int) {
				m.put(m.newTile(fmt.Sprint("slide/", term, "_", index), 100))
			})
			for _, key := range m.listKeys("slide/") {
				created := m.newTile(key, 100)
				created.Condition.IfAbsent = true
				if _, err := m.client.Put(background, simcluster.Bucket, created); !errors.Is(err, client.ErrConditionFailed) {
					m.Fatalf("second creation of %s: error is %v, expected a failed condition", key, err)
				}
			}
		}
		m.verify()
	})
}
