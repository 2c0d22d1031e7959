package shard_test

import (
	"crypto/md5"
	"errors"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/sched"
	"stripeseal/internal/simcluster"
)

const maxAmplification = 2.0

// wearSample is the cumulative capacity bytes, repair excluded, and sealed logical bytes.
type wearSample struct{ capacityBytes, sealedBytes int64 }

func (m *model) sampleWear() wearSample {
	current := m.WaitUntilHealthy()
	written := current.CapacityBytesWritten
	return wearSample{written.GetTotal() - written["repair"], current.LogicalBytesSealed}
}

func (m *model) upload(tiles []client.Tile) {
	m.T.Helper()
	m.recordPuts(tiles, m.client.Upload(background, simcluster.Bucket, tiles))
}

func withCondition(tiles []client.Tile, condition client.Condition) []client.Tile {
	tiles = slices.Clone(tiles)
	for index := range tiles {
		tiles[index].Condition = condition
	}
	return tiles
}

func (m *model) expectUploadErrors(tiles []client.Tile, getExpected func(index int) error) {
	m.T.Helper()
	for index, result := range m.client.Upload(background, simcluster.Bucket, tiles) {
		if expected := getExpected(index); !errors.Is(result.Err, expected) {
			m.Fatalf("upload of tile %d, %q, returned %v, expected %v", index, tiles[index].Key, result.Err, expected)
		}
		if result.Err == nil {
			m.tiles[tiles[index].Key] = tiles[index].Data
		}
	}
}

func TestUploadWithFailedConditionsWritesNoStripe(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12}, func(m *model) {
		m.upload(m.newSlide("stored", 1500))
		m.Sleep(2 * time.Second)
		before := m.sampleWear()
		otherMD5 := client.Condition{IfMD5: new(md5.Sum(nil))}
		m.expectUploadErrors(withCondition(m.newSlide("stored", 1500), client.Condition{IfAbsent: true}), func(int) error { return client.ErrConditionFailed })
		m.expectUploadErrors(withCondition(m.newSlide("stored", 1500), otherMD5), func(int) error { return client.ErrConditionFailed })
		m.expectUploadErrors(withCondition(m.newSlide("absent", 1500), otherMD5), func(int) error { return client.ErrNotFound })
		m.Sleep(2 * time.Second)
		if after := m.sampleWear(); after != before {
			m.Fatalf("uploads without an effect changed the wear from %+v to %+v", before, after)
		}
		m.verify()
	})
}

func TestResumedUploadSealsOnlyMissingTiles(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12}, func(m *model) {
		tiles := withCondition(m.newSlide("resumed", 3000), client.Condition{IfAbsent: true})
		m.upload(tiles[:1500])
		// The conditions of a repeated key depend on its earlier puts in the request.
		first, last := m.newTile("resumed/12/repeated", 5000), m.newTile("resumed/12/repeated", 7000)
		rejected := m.newTile(first.Key, 6000)
		rejected.Condition.IfAbsent, last.Condition.IfMD5 = true, new(md5.Sum(first.Data))
		m.expectUploadErrors(append(tiles, first, rejected, last), func(index int) error {
			if index < 1500 || index == len(tiles)+1 {
				return client.ErrConditionFailed
			}
			return nil
		})
		m.restartAll()
		if current := m.verify(); current.DeadBytes > int64(len(first.Data)) {
			m.Fatalf("the stripes have %d dead bytes, expected at most one overwritten tile", current.DeadBytes)
		}
	})
}

func TestConcurrentUploadsOfOneSlideAreSealedOnce(t *testing.T) {
	runModel(t, simcluster.Options{}, func(m *model) {
		tiles := withCondition(m.newSlide("concurrent", 1500), client.Condition{IfAbsent: true})
		sched.RunParallel(m.Main, 4, func(int) {
			for index, result := range m.client.Upload(background, simcluster.Bucket, tiles) {
				if !errors.Is(result.Err, client.ErrConditionFailed) {
					m.recordPuts(tiles[index:index+1], []client.Result{result})
				}
			}
		})
		if current := m.verify(); len(m.tiles) != len(tiles) || current.CapacityAmplification > maxAmplification {
			m.Fatalf("%d of %d tiles are stored, at %.2fx", len(m.tiles), len(tiles), current.CapacityAmplification)
		}
	})
}
