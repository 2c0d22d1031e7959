package shard_test

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/simcluster"
)

const maxAmplification = 2.0

// wearSample is the cumulative capacity bytes, repair excluded, and sealed logical bytes.
type wearSample struct{ capacityBytes, sealedBytes int64 }

// sampleWear does not wait for a demoted node. That takes a reclaim time, so the load would not be steady.
// It needs the counters of every node.
func (m *model) sampleWear() wearSample {
	current := m.WaitForStatus("all leaders and nodes", time.Minute, func(current *status.Status) bool {
		isUnreachable := func(node status.Node) bool { return !node.IsReachable }
		return current.HasAllShards() && !slices.ContainsFunc(current.Nodes, isUnreachable)
	})
	written := current.CapacityBytesWritten
	return wearSample{written.GetTotal() - written["repair"], current.LogicalBytesSealed}
}

// findWorstTurnover returns the highest amplification between any two samples that are at least
// turnoverBytes of seals apart, or 0.
func findWorstTurnover(samples []wearSample, turnoverBytes int64) (worst float64) {
	for index, first := range samples {
		for _, last := range samples[index:] {
			if sealedBytes := last.sealedBytes - first.sealedBytes; sealedBytes >= turnoverBytes {
				worst = max(worst, float64(last.capacityBytes-first.capacityBytes)/float64(sealedBytes))
			}
		}
	}
	return worst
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
		m.Sleep(2 * checkpoint.BusyDelay)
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

// uploadFault runs one upload, and disturbs it.
type uploadFault func(m *model, tiles []client.Tile)

// duringUpload starts a fault of a random machine while the upload's stripes are written, and ends it 3 s later.
func duringUpload(start, end func(*simcluster.Machine)) uploadFault {
	return func(m *model, tiles []client.Tile) {
		machine, delay := m.Machines[m.random.IntN(len(m.Machines))], time.Duration(m.random.IntN(150))*time.Millisecond
		tasks := []func(){
			func() { m.upload(tiles) },
			func() {
				m.Sleep(delay)
				start(machine)
				m.Sleep(3 * time.Second)
				end(machine)
				m.Sleep(3 * time.Second)
			},
		}
		sched.RunParallel(m.Main, len(tasks), func(index int) { tasks[index]() })
	}
}

// abandonUpload gives up on an upload, and repeats it at once.
func abandonUpload(m *model, tiles []client.Tile) {
	ctx, cancel := context.WithCancel(background)
	m.Main.Go(func() {
		m.Sleep(time.Duration(m.random.IntN(150)) * time.Millisecond)
		cancel()
	})
	m.client.Upload(ctx, simcluster.Bucket, tiles)
	m.upload(tiles)
	m.Sleep(time.Second)
}

// overwriteDuringUpload makes the upload's fence stale while its stripes are written.
func overwriteDuringUpload(m *model, tiles []client.Tile) {
	tasks := []func(){
		func() { m.upload(tiles) },
		func() {
			m.Sleep(time.Duration(m.random.IntN(150)) * time.Millisecond)
			m.put(tiles[0])
		},
	}
	sched.RunParallel(m.Main, len(tasks), func(index int) { tasks[index]() })
	m.Sleep(time.Second)
}

func TestDisturbedUploadsStayWithinTheWriteBudget(t *testing.T) {
	const slideCount, turnoverCount, tileCount = 16, 3, 1000
	faults := map[string]uploadFault{
		"paused":      duringUpload(func(machine *simcluster.Machine) { machine.Process.Pause() }, func(machine *simcluster.Machine) { machine.Process.Resume() }),
		"killed":      duringUpload((*simcluster.Machine).KillProcess, (*simcluster.Machine).Start),
		"abandoned":   abandonUpload,
		"overwritten": overwriteDuringUpload,
	}
	if testing.Short() {
		t.Skip("it uploads several gigabytes")
	}
	for name, disturbUpload := range faults {
		for _, test := range []struct {
			nodeCount        int
			hasRandomDeletes bool
		}{{5, false}, {6, false}, {5, true}, {12, true}} {
			t.Run(fmt.Sprintf("%s/%d-nodes/random-deletes-%v", name, test.nodeCount, test.hasRandomDeletes), func(t *testing.T) {
				options := simcluster.Options{
					Seed: 1, NodeCount: test.nodeCount, ShardCount: 5, IsThrottled: true,
					Settings: clustermap.Settings{ChunkSize: 256 << 10, RepairDelay: time.Minute},
				}
				runModel(t, options, func(m *model) {
					samples := []wearSample{{}}
					var peakLiveBytes int64
					for turnover := range turnoverCount {
						for slide := range slideCount {
							if test.hasRandomDeletes {
								m.deleteKeys(m.chooseKeys(float64(min(turnover, 1)) / slideCount))
							} else {
								m.deletePrefix(fmt.Sprintf("slide-%d-%d/", turnover-1, slide))
							}
							disturbUpload(m, m.newSlide(fmt.Sprintf("slide-%d-%d", turnover, slide), tileCount))
							samples = append(samples, m.sampleWear())
							peakLiveBytes = max(peakLiveBytes, m.getLiveBytes())
						}
					}
					worst := findWorstTurnover(samples, peakLiveBytes)
					t.Logf("the worst turnover cost %.2fx", worst)
					if worst == 0 || worst > maxAmplification {
						t.Errorf("the worst turnover cost %.2fx, expected at most %.1fx", worst, maxAmplification)
					}
					m.verify()
					m.WaitUntilHealthy()
				})
			})
		}
	}
}
