package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"stripeseal/internal/base/bytesize"
	"stripeseal/internal/base/durable"
	"stripeseal/internal/cluster/control"
)

// initSettings is the flags of init that describe the new cluster. Zero selects the default.
type initSettings struct {
	Shards      int           `json:"shards,omitempty" placeholder:"N" help:"Number of shards. The default is 8 for each founding node."`
	ChunkSize   bytesize.Size `json:"chunk_size,omitempty" placeholder:"2MiB" help:"Largest chunk on a capacity disk, at least 64KiB."`
	RepairDelay time.Duration `json:"repair_delay,omitempty" placeholder:"10m" help:"Time for which a node is down before its data is rebuilt."`
	ReclaimTime time.Duration `json:"reclaim_time,omitempty" placeholder:"24h" help:"Time within which segments that are at least one third dead are reclaimed, as far as the write budget allows."`

	SlideIndexDelay time.Duration `json:"slide_index_delay,omitempty" placeholder:"6h" help:"Time without a change after which a slide gets its compact slide index."`
}

// mergeWithFile takes the flags that are not set from the file of an earlier init, and saves the result for the next.
func (s *initSettings) mergeWithFile(path string) error {
	var earlier initSettings
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &earlier)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	s.Shards, s.ChunkSize = cmp.Or(s.Shards, earlier.Shards), cmp.Or(s.ChunkSize, earlier.ChunkSize)
	s.RepairDelay, s.ReclaimTime = cmp.Or(s.RepairDelay, earlier.RepairDelay), cmp.Or(s.ReclaimTime, earlier.ReclaimTime)
	s.SlideIndexDelay = cmp.Or(s.SlideIndexDelay, earlier.SlideIndexDelay)
	if content, err = json.Marshal(s); err != nil || *s == earlier {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}

// reportRaisedChunkSize prints a note if the cluster's chunkSize is the result of raising requested.
func reportRaisedChunkSize(requested bytesize.Size, chunkSize int) {
	if chunkSize != int(requested) && chunkSize == control.RaiseChunkSize(int(requested)) {
		fmt.Fprintf(os.Stderr, "--chunk-size %v is raised to %v, because the padding of smaller chunks can exceed 2.0x.\n", requested, bytesize.Size(chunkSize))
	}
}
