package faulttest

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"stripeseal/internal/node"
)

func TestReplaceableFilesAndLabelsCostNoIndex(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.putSlides("slide", 2)
		s.corruptReplaceableFiles()
	})
}

func TestNodesWithUnreadableIndexesRejoin(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs " + unreadablePath)
	}
	runScenario(t, nil, func(s *scenario) {
		s.putSlides("slide", 2)
		s.makeIndexesUnreadable()
	})
}

// The second inversion of each byte undoes the damage, so the final check must find every tile.
func TestThreeDamagedJournalsAreSetAsideWhole(t *testing.T) {
	invertManifest := func(path string) error {
		content, err := os.ReadFile(path)
		for index := range content {
			content[index] ^= 0xff
		}
		if err != nil {
			return err
		}
		return os.WriteFile(path, content, 0o600)
	}
	runScenario(t, nil, func(s *scenario) {
		s.putSlides("slide", 2)
		nodes := allNodes[:3]
		s.beginFault(nodes)
		s.killNodes(nodes)
		s.damageStateFiles(nodes, invertManifest, "journal.manifest")
		s.startNodes(nodes)
		getSetAsidePath := func(index int) string { return filepath.Join(s.cluster.Nodes[index].Directory, "set-aside-1") }
		for _, index := range nodes {
			for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline) && s.err == nil; s.wait(0, 50*time.Millisecond) {
				if _, err := os.Stat(getSetAsidePath(index)); err == nil {
					break
				}
			}
		}
		s.wait(3*time.Second, 3*time.Second)
		s.killNodes(nodes)
		s.forEachNode(nodes, func(index int) error {
			state := node.GetStateDirectory(s.cluster.Nodes[index].Directory)
			if err := os.RemoveAll(state); err != nil {
				return err
			}
			return os.Rename(getSetAsidePath(index), state)
		})
		s.damageStateFiles(nodes, invertManifest, "journal.manifest")
		s.startNodes(nodes)
		s.endFault()
	})
}
