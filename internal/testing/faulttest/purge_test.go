package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"stripeseal/internal/testing/faulttest/history"
	"stripeseal/internal/tools/localcluster"
)

// The markers have no repetition, so that compression of the index leaves one copy intact.
const (
	prefixMarker  = "Zq7xK2mV9wRt"
	nameMarker    = "bN4hJ8cY1pLd"
	contentMarker = "uE6gT3sW0aXf5iOr"
)

// findMarker returns the device files and logs that contain marker.
func (s *scenario) findMarker(marker string) (found []string) {
	for _, root := range []string{s.cluster.Options.Directory, s.cluster.Options.CapacityDirectory} {
		paths, err := listFiles(root, "")
		s.checkError(err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if !errors.Is(err, fs.ErrNotExist) {
				s.checkError(err)
			}
			if bytes.Contains(content, []byte(marker)) {
				found = append(found, path)
			}
		}
	}
	return found
}

// putMarkedTiles writes tiles that have contentMarker in every 128 bytes.
func (s *scenario) putMarkedTiles(keys []string, isDirect bool) {
	tiles := s.caller.generateTiles(keys)
	for _, tile := range tiles {
		for offset := 16; offset < len(tile.Data); offset += 128 {
			copy(tile.Data[offset:], contentMarker)
		}
	}
	s.expectNoFailedKeys("put", s.caller.putBatch(tiles, isDirect))
}

func listMarkedKeys(slideName string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf("study/%s-%s_files/%d-%s.jpeg", prefixMarker, slideName, index, nameMarker)
	}
	return keys
}

func TestPurgeErasesDeletedTilesFromAllDevices(t *testing.T) {
	runScenario(t, func(options *localcluster.Options) { options.CapacitySize = 32 << 20 }, func(s *scenario) {
		// The marked tiles are sealed directly, sealed from staging, mixed with live tiles, still staged, and overwritten.
		s.putMarkedTiles(listMarkedKeys("direct", 300), true)
		s.putMarkedTiles(listMarkedKeys("staged", 300), false)
		for index := range 20 {
			s.putMarkedTiles(listMarkedKeys(fmt.Sprint("small-", index), 3), false)
			s.putKeys(listSpreadKeys(fmt.Sprint("other-", index), 30))
		}
		overwrittenKeys := newSlide("study/live", 200).keys
		s.putMarkedTiles(overwrittenKeys, true)
		s.putKeys(overwrittenKeys)
		// A restart writes the index to tables.
		s.restartEachNode()
		s.putMarkedTiles(listMarkedKeys("late", 3), false)

		s.expectOutcome("the prefix delete", s.caller.deletePrefix("study/"+prefixMarker), history.OK)
		markers := []string{prefixMarker, nameMarker, contentMarker}
		if slices.ContainsFunc(markers, func(marker string) bool { return len(s.findMarker(marker)) == 0 }) {
			t.Fatal("a marker is on no device before the purge")
		}
		result, outcome := s.caller.purgePrefix("study/")
		s.expectOutcome("the purge", outcome, history.OK)
		if len(result.PendingNodes) > 0 {
			t.Errorf("got pending nodes %v, expected none", result.PendingNodes)
		}
		// Background jobs that follow a delete must not write a name again.
		s.wait(6*time.Second, 6*time.Second)
		s.beginFault(allNodes)
		s.killNodes(allNodes)
		for _, marker := range markers {
			if paths := s.findMarker(marker); len(paths) > 0 {
				t.Errorf("marker %s remains in %v", marker, paths)
			}
		}
		s.startNodes(allNodes)
		s.endFault()
	})
}
