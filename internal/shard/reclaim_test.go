package shard_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/kv"
	"stripeseal/internal/testing/simcluster"
)

func TestInterleavedSlidesExpireWithoutRewrite(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 8, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 512 << 10}}, func(m *model) {
		slides := [][]client.Tile{m.newSlide("a", 1600), m.newSlide("b", 1600), m.newSlide("c", 1600)}
		for start := 0; start < 1600; start += 8 {
			for _, slide := range slides {
				m.put(slide[start : start+8]...)
			}
		}
		m.deletePrefix("b/")
		current := m.waitUntilReclaimed(time.Minute)
		if current.CapacityBytesWritten["compaction"] > 0 || current.DeadBytes > current.LiveBytes/50 {
			m.Fatalf("expiry left %d dead bytes and wrote %d", current.DeadBytes, current.CapacityBytesWritten["compaction"])
		}
		m.verify()
	})
}

func TestManyInterleavedSlidesKeepTheirSegments(t *testing.T) {
	t.Run("named", func(t *testing.T) { checkInterleavedSlides(t, "slide-", 0, 10) })
	t.Run("numbered", func(t *testing.T) { checkInterleavedSlides(t, "slides/", 0, 10) })
}

// The shard becomes idle with 11 MB staged. If it cuts the slides into parts, the last ones share a stripe of up to 1 MiB.
func TestIdleShardSealsInterleavedSlidesWhole(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { checkInterleavedSlides(t, "slides/", seed, 15) })
	}
}

// checkInterleavedSlides expires half of the slides, and allows one dead byte for minLiveRatio live bytes.
func checkInterleavedSlides(t *testing.T, prefix string, seed uint64, minLiveRatio int64) {
	const slideCount, tileCount, chunkSize = 16, 200, 128 << 10
	runModel(t, simcluster.Options{Seed: seed, NodeCount: 12, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: chunkSize}}, func(m *model) {
		var slides [][]client.Tile
		for index := range slideCount {
			slides = append(slides, m.newSlide(fmt.Sprint(prefix, index), tileCount))
		}
		for start := 0; start < tileCount; start += 2 {
			for _, slide := range slides {
				m.put(slide[start : start+2]...)
			}
			m.Sleep(100 * time.Millisecond)
		}
		m.Sleep(3 * time.Second)
		if current := m.verify(); current.StagedBytes >= 8*chunkSize {
			m.Fatalf("an idle shard has %d bytes staged, expected less than one stripe", current.StagedBytes)
		}
		for index := 0; index < slideCount; index += 2 {
			m.deletePrefix(fmt.Sprint(prefix, index, "/"))
		}
		m.Sleep(time.Second)
		if current := m.verify(); current.DeadBytes > current.LiveBytes/minLiveRatio {
			m.Fatalf("expiry left %d dead bytes beside %d live bytes", current.DeadBytes, current.LiveBytes)
		}
	})
}

func TestRandomDeletesAreReclaimedAcrossRestarts(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12}, func(m *model) {
		m.put(m.newSlide("a", 3000)...)
		m.deleteKeys(m.chooseKeys(0.7))
		m.restartAll()
		if current := m.waitUntilReclaimed(time.Minute); current.DeadBytes > current.LiveBytes/10 || current.CapacityAmplification > 2 {
			m.Fatalf("%d dead bytes remain at %.2fx", current.DeadBytes, current.CapacityAmplification)
		}
		m.restartAll()
		m.verify()
	})
}

func TestOverwritesRaceWithSealsAndCompaction(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 12, ShardCount: 1, Settings: clustermap.Settings{ChunkSize: 256 << 10}}, func(m *model) {
		m.put(m.newSlide("a", 1500)...)
		keys := m.listKeys("")
		for range 7500 {
			m.put(m.newTile(keys[m.random.IntN(len(keys))], 200+m.random.IntN(11800)))
			m.Sleep(5 * time.Millisecond)
		}
		if current := m.verify(); current.CapacityAmplification > 2 || current.CapacityBytesWritten["compaction"] == 0 {
			m.Fatalf("amplification is %.2fx with %d bytes of compaction", current.CapacityAmplification, current.CapacityBytesWritten["compaction"])
		}
	})
}

func TestEmptiedPrefixIsListedAgainAfterAPut(t *testing.T) {
	runModel(t, simcluster.Options{ShardCount: 4}, func(m *model) {
		for round := range 40 {
			key := fmt.Sprintf("study/%d", round)
			m.put(m.newTile(key, 10))
			m.verify()
			m.deleteKeys([]string{key})
			m.Sleep(4900*time.Millisecond + time.Duration(m.random.IntN(700))*time.Millisecond)
		}
	})
}

// requireErased fails if a device of a running machine holds the start of any of the contents.
func (m *model) requireErased(contents [][]byte) {
	m.T.Helper()
	for _, machine := range m.Machines {
		for _, content := range contents {
			if found := slices.Concat(machine.SSD.FindBytes(content[:32]), machine.CapacityDisks[0].FindBytes(content[:32])); machine.IsRunning() && len(found) > 0 {
				m.Fatalf("%s still has a purged tile at %v", machine.Address, found)
			}
		}
	}
}

// deleteSample deletes every nth key, and returns the deleted contents.
func (m *model) deleteSample(prefix string, n int) (contents [][]byte) {
	var keys []string
	for index, key := range m.listKeys(prefix) {
		if index%n == 0 {
			keys, contents = append(keys, key), append(contents, m.tiles[key])
		}
	}
	m.deleteKeys(keys)
	return contents
}

// hasIndexValue reports whether a value in the first machine's index contains text.
func (m *model) hasIndexValue(text string) bool {
	return m.hasShardRecord(func(_, value []byte) bool { return bytes.Contains(value, []byte(text)) })
}

// hasSegmentRecord reports whether the first machine's index has the record of a segment.
func (m *model) hasSegmentRecord() bool {
	const kindOffset, segmentRecordKind = 5, 'g'
	return m.hasShardRecord(func(key, _ []byte) bool { return key[kindOffset] == segmentRecordKind })
}

func (m *model) hasShardRecord(matches func(key, value []byte) bool) bool {
	iterator, err := m.Machines[0].Store.Clone().Attach(m.Main).NewIterator(kv.Span{Start: []byte("s"), End: []byte("t")})
	m.Require(err)
	defer func() { m.Require(iterator.Close()) }()
	for isValid := iterator.SeekGE([]byte("s")); isValid; isValid = iterator.Next() {
		if matches(iterator.Key(), iterator.Value()) {
			return true
		}
	}
	return false
}

// A segment's record has its first and last key.
func TestPurgeWaitsForTheRecordOfAFreedSegment(t *testing.T) {
	setOverloaded := func(m *model, isOverloaded bool) {
		for _, machine := range m.Machines {
			machine.Store.SetOverloaded(isOverloaded)
		}
	}
	for name, deleteStudy := range map[string]func(m *model, keys []string){
		"after a refused removal": func(m *model, keys []string) {
			m.deleteKeys(keys)
			setOverloaded(m, true)
			m.Sleep(100 * time.Millisecond)
			setOverloaded(m, false)
		},
		"after a node has returned": func(m *model, keys []string) {
			m.Machines[3].Kill()
			m.deleteKeys(keys)
			m.Sleep(900 * time.Millisecond)
			m.Machines[3].Start()
			m.Sleep(500 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, simcluster.Options{ShardCount: 1}, func(m *model) {
				m.put(m.newSlide("study", 400)...)
				m.Sleep(time.Second)
				deleteStudy(m, m.listKeys("study"))
				if !m.hasSegmentRecord() {
					m.Fatalf("no segment record is left before the purge")
				}
				result, err := m.client.Purge(background, simcluster.Bucket, "study")
				if m.Require(err); m.hasIndexValue("study") || len(result.PendingNodes) > 0 {
					m.Fatalf("a key is left, or nodes %v are pending", result.PendingNodes)
				}
			})
		})
	}
}

func TestPurgeErasesDeletedTiles(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 9}, func(m *model) {
		m.put(slices.Concat(m.newSlide("study/a", 400), m.newSlide("other", 400), m.newSlide("study/b", 30))...)
		m.Sleep(time.Second)
		m.Machines[3].Kill()
		contents := m.deleteSample("study/", 20)
		result, err := m.client.Purge(background, simcluster.Bucket, "study/")
		if m.Require(err); !slices.Equal(result.PendingNodes, []int{4}) {
			m.Fatalf("pending nodes are %v, expected [4]", result.PendingNodes)
		}
		m.requireErased(contents)
		m.Machines[3].Start()
		m.WaitUntilHealthy()
		result, err = m.client.Purge(background, simcluster.Bucket, "study/")
		if m.Require(err); len(result.PendingNodes) > 0 {
			m.Fatalf("pending nodes are %v, expected none", result.PendingNodes)
		}
		m.requireErased(contents)
		m.verify()
	})
}

func TestPurgeWaitsForANodeThatIsTakingItsReplicasBack(t *testing.T) {
	runModel(t, simcluster.Options{NodeCount: 9, ShardCount: 18}, func(m *model) {
		m.put(m.newSlide("study", 400)...)
		m.Sleep(time.Second)
		m.Machines[3].Kill()
		contents := m.deleteSample("study/", 20)
		m.Sleep(m.GetStatus().Settings.RepairDelay + 10*time.Second)
		m.Machines[3].Start()
		m.WaitForStatus("node 4 to be up", time.Minute, func(current *status.Status) bool { return current.Nodes[3].State == clustermap.NodeUp })
		for range 5 {
			result, err := m.client.Purge(background, simcluster.Bucket, "study/")
			if m.Require(err); len(result.PendingNodes) > 0 {
				m.Fatalf("pending nodes are %v, expected none", result.PendingNodes)
			}
			m.requireErased(contents)
		}
	})
}
