package control

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

const modelPeriod = 72 * time.Hour

var modelPrefixes = []string{"", "a", "a.", "a.dzi", "a/", "a/b", "a/b/", "a_", "a_files", "a_files/", "a_files/1", "b"}

// holdModel has the history of each key, and no record of a hold beyond its period.
type holdModel struct {
	*testing.T
	current *state
	now     time.Time
	holds   []clustermap.LegalHold
	// starts has the bucket's restorable start from when the continuous coverage of a key began.
	starts map[string]int64
	// purgeTimes has the times of the purges of a key that a restore must know of.
	purgeTimes map[string][]int64
}

func (m *holdModel) isExpired(hold clustermap.LegalHold) bool {
	return hold.ReleasedAt != 0 && hold.ReleasedAt < m.now.Add(-modelPeriod).UnixMilli()
}

func (m *holdModel) changeHold(action protocol.BucketAction, hold clustermap.LegalHold) {
	request := &protocol.BucketRequest{Action: action, Name: hold.Bucket, LegalHolds: []clustermap.LegalHold{hold}, KnownVersion: m.current.Version}
	m.current = mustApply(m.T, m.current)(planLegalHolds(m.current, request, m.now))
}

func (m *holdModel) advanceTime(duration time.Duration) {
	m.now = m.now.Add(duration)
	m.holds = slices.DeleteFunc(m.holds, m.isExpired)
	for changeCount := 0; changeCount < 1000; changeCount++ {
		changes, err := planHoldRemoval(m.current, m.isExpired)
		if changes == nil && err == nil {
			return
		}
		m.current = mustApply(m.T, m.current)(changes, err)
	}
	m.Fatal("the removal of holds does not end")
}

// verifyKey updates the model of key. It purges the key if no hold in force has it.
func (m *holdModel) verifyKey(key string) {
	isCovered, isInForce := false, false
	for _, hold := range m.holds {
		if (tile.Selection{Prefix: hold.Prefix, IsPartial: hold.IsPartial}).Contains(key) {
			isCovered, isInForce = true, isInForce || hold.ReleasedAt == 0
		}
	}
	if !isCovered {
		m.starts[key], m.purgeTimes[key] = 0, nil
	} else if m.starts[key] == 0 {
		m.starts[key] = m.now.Add(-modelPeriod).UnixMilli()
	}
	if isCovered && !isInForce {
		m.purgeTimes[key] = append(m.purgeTimes[key], m.now.UnixMilli())
	}
	holds := m.current.LegalHolds
	start, _ := holds.FindKeyRestorableStart("slides", key)
	if isKept := holds.KeepsVersions("slides", key, key, 1); start != m.starts[key] || isKept != isCovered || (holds.Find("slides", key) != nil) != isInForce {
		m.Fatalf("the key %q has start=%d and isKept=%v, expected %d and %v, under %+v", key, start, isKept, m.starts[key], isCovered, m.holds)
	}
	for _, purgedAt := range m.purgeTimes[key] {
		if !holds.KeepsRestoreLimit("slides", purgedAt, true) {
			m.Fatalf("the key %q loses the restore limit of its purge at %d, under %+v", key, purgedAt, m.holds)
		}
	}
}

func (m *holdModel) verifySelection(selection tile.Selection, keys []string) {
	var starts []int64
	for _, key := range keys {
		if selection.Contains(key) {
			starts = append(starts, m.starts[key])
		}
	}
	start, isHeld := m.current.LegalHolds.FindRestorableStart("slides", selection)
	if isHeld == slices.Contains(starts, 0) || isHeld && start != slices.Max(starts) {
		m.Fatalf("%+v has start=%d and isHeld=%v, but its keys have the starts %v", selection, start, isHeld, starts)
	}
}

func TestHoldsKeepEachKeyRestorableWhileTheyCoverItContinuously(t *testing.T) {
	var keys []string
	for _, prefix := range modelPrefixes {
		for _, suffix := range []string{"", "~", ".dzi", "/~", "_files/~"} {
			keys = append(keys, prefix+suffix)
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return key == "" })
	initial := newTestState(t, 5, 1, 1)
	bucket := &clustermap.Bucket{Policy: clustermap.DeletionPolicy{UndeletePeriod: modelPeriod}}
	initial = mustApply(t, initial)(planBucketRecords(initial, map[string]*clustermap.Bucket{"slides": bucket}))
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := &holdModel{T: t, current: initial, now: time.Unix(1e9, 0), starts: map[string]int64{}, purgeTimes: map[string][]int64{}}
			for range 150 {
				hold := clustermap.LegalHold{Bucket: "slides", Name: fmt.Sprint(random.IntN(2)), Reason: "order"}
				hold.Prefix, hold.IsPartial = modelPrefixes[random.IntN(len(modelPrefixes))], random.IntN(2) == 0
				if index := random.IntN(len(m.holds) + 1); index < len(m.holds) && m.holds[index].ReleasedAt == 0 {
					m.changeHold(protocol.BucketReleaseLegalHolds, m.holds[index])
					m.holds[index].ReleasedAt = m.now.UnixMilli()
				} else if random.IntN(2) == 0 {
					m.changeHold(protocol.BucketSetLegalHolds, hold)
					m.holds = append(slices.DeleteFunc(m.holds, func(other clustermap.LegalHold) bool { return clustermap.CompareLegalHolds(hold, other) == 0 }), hold)
				} else {
					m.advanceTime(time.Duration(random.IntN(100)) * time.Hour)
				}
				for _, key := range keys {
					m.verifyKey(key)
				}
				m.verifySelection(tile.Selection{Prefix: hold.Prefix, IsPartial: hold.IsPartial}, keys)
			}
		})
	}
}
