package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/storage/device"
)

const (
	historyFileName    = "traffic-history"
	historyFileVersion = 1
	minSaveInterval    = 10 * time.Second
)

// historyFile is the JSON content of historyFileName.
type historyFile struct {
	Version int      `json:"version"`
	Samples []sample `json:"samples"`
	// Usage is ignored, and not saved again, by version 2.1.
	Usage []status.UsageSample `json:"usage,omitempty"`
}

// load puts the saved samples before those in memory.
func (h *history) load(ssd device.Disk) error {
	content, err := ssd.ReadFile(historyFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved historyFile
	if err := json.Unmarshal(content, &saved); err != nil {
		return err
	}
	if saved.Version != historyFileVersion {
		return fmt.Errorf("version is %d, expected %d", saved.Version, historyFileVersion)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples, h.usage = slices.Concat(saved.Samples, h.samples), slices.Concat(saved.Usage, h.usage)
	return nil
}

func (h *history) save(ssd device.Disk) error {
	content, err := json.Marshal(historyFile{historyFileVersion, h.listSamples(), h.listUsage()})
	if err != nil {
		return err
	}
	return ssd.WriteFile(historyFileName, content)
}

// persistHistory has its own goroutine, so that a hung SSD does not block the page.
func (s *Service) persistHistory(node *Node) {
	if err := s.history.load(node.SSD); err != nil {
		node.Logger.Warn("the saved samples of the status page's charts are unreadable", "file", historyFileName, "error", err)
	}
	for range s.historyChanges {
		if err := s.history.save(node.SSD); err != nil {
			node.Logger.Warn("the samples of the status page's charts are not saved", "file", historyFileName, "error", err)
		}
		time.Sleep(minSaveInterval)
	}
}
