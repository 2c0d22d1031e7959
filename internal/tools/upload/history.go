package upload

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

// This file stores which files a watch has uploaded.

const (
	// An entry is removed once its file has been out of the directory for historyExpiry. historyPeriod is the time between
	// two updates of its SeenAt, and between two removals.
	historyExpiry, historyPeriod = 30 * 24 * time.Hour, 24 * time.Hour
	// recordExtension is absent in a record of the former format, which has only the versions of the files of one slide.
	recordExtension = ".files"
)

// history is a directory with a record for each tile.GetSlide, which unlike the slide of a scan depends on no other file.
// It has no names.
type history struct {
	directory string
	// mutex is held during each read and update. The slides of single files share lastRecord, which is immutable.
	mutex      sync.Mutex
	lastPath   string
	lastRecord historyRecord
}

// historyEntry describes a file that was stored. SeenAt is in Unix seconds, and the other fields are hashes.
type historyEntry struct {
	KeyAndSize, Version, ETag uint64
	SeenAt                    int64
}

// historyRecord is keyed by historyEntry.KeyAndSize.
type historyRecord map[uint64]historyEntry

func (v fileVersion) computeHash() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%d %d %s", v.size, v.modifiedAt, v.key))
}

func (f *file) newHistoryEntry() historyEntry {
	return historyEntry{KeyAndSize: fileVersion{key: f.key, size: f.size}.computeHash(), Version: f.computeHash(), ETag: xxh3.HashString(f.etag)}
}

func (h *history) getPath(name string) string {
	return filepath.Join(h.directory, fmt.Sprintf("%x", sha256.Sum256([]byte(name))))
}

// groupByRecord is keyed by the path of each record.
func (h *history) groupByRecord(files []*file) map[string][]*file {
	bySlide, byPath := map[string][]*file{}, map[string][]*file{}
	for _, member := range files {
		slide := tile.GetSlide(member.key)
		bySlide[slide] = append(bySlide[slide], member)
	}
	for slide, members := range bySlide {
		byPath[h.getPath(slide)+recordExtension] = members
	}
	return byPath
}

// readValues returns nothing for a missing file.
func readValues[Value any](path string) ([]Value, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	values := make([]Value, len(content)/binary.Size(new(Value)))
	return values, binary.Read(bytes.NewReader(content), binary.LittleEndian, values)
}

// readRecord needs h.mutex.
func (h *history) readRecord(path string) (historyRecord, error) {
	if path != h.lastPath {
		entries, err := readValues[historyEntry](path)
		if err != nil {
			return nil, err
		}
		h.lastPath, h.lastRecord = path, historyRecord{}
		for _, entry := range entries {
			h.lastRecord[entry.KeyAndSize] = entry
		}
	}
	return h.lastRecord, nil
}

// findEntries returns the entries with the key and the size of a tile of found.
func (h *history) findEntries(found *slide) (map[*file]historyEntry, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	versions, err := readValues[uint64](h.getPath(found.name))
	slices.Sort(versions)
	entries := map[*file]historyEntry{}
	for path, members := range h.groupByRecord(found.listTiles()) {
		record, failure := h.readRecord(path)
		err = errors.Join(err, failure)
		for _, member := range members {
			present := member.newHistoryEntry()
			if entry, isRecorded := record[present.KeyAndSize]; isRecorded {
				entries[member] = entry
			} else if _, isRecorded := slices.BinarySearch(versions, present.Version); isRecorded {
				entries[member] = present
			}
		}
	}
	return entries, err
}

// updateRecord writes the record at path, if update changes it.
func (h *history) updateRecord(path string, update func(historyRecord)) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	previous, err := h.readRecord(path)
	if err != nil {
		return err
	}
	record := maps.Clone(previous)
	if update(record); maps.Equal(record, previous) {
		return nil
	}
	if h.lastPath = ""; len(record) == 0 {
		return os.Remove(path)
	}
	output, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	if err := errors.Join(binary.Write(output, binary.LittleEndian, slices.Collect(maps.Values(record))), output.Sync(), output.Close()); err != nil {
		return err
	}
	return os.Rename(output.Name(), path)
}

// recordFiles notes that files are in the directory at now. It adds those that isStored selects.
func (h *history) recordFiles(files []*file, now time.Time, isStored func(*file) bool) (err error) {
	for path, members := range h.groupByRecord(files) {
		err = errors.Join(err, h.updateRecord(path, func(record historyRecord) {
			for _, member := range members {
				present := member.newHistoryEntry()
				entry, isRecorded := record[present.KeyAndSize]
				if isStored(member) && entry.Version != present.Version {
					entry, isRecorded = present, true
				}
				if entry.SeenAt = now.Truncate(historyPeriod).Add(historyPeriod).Unix(); isRecorded {
					record[entry.KeyAndSize] = entry
				}
			}
		}))
	}
	return err
}

// removeEntries removes those that findEntries returns.
func (h *history) removeEntries(found *slide) (err error) {
	if err = os.Remove(h.getPath(found.name)); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for path, members := range h.groupByRecord(found.listTiles()) {
		err = errors.Join(err, h.updateRecord(path, func(record historyRecord) {
			for _, member := range members {
				delete(record, member.newHistoryEntry().KeyAndSize)
			}
		}))
	}
	return err
}

// removeExpiredEntries follows recordFiles for all present files. A failure only delays the removal.
func (h *history) removeExpiredEntries(now time.Time) {
	cutoff := now.Add(-historyExpiry)
	names, _ := os.ReadDir(h.directory)
	for _, name := range names {
		if path := filepath.Join(h.directory, name.Name()); strings.HasSuffix(path, recordExtension) {
			_ = h.updateRecord(path, func(record historyRecord) {
				maps.DeleteFunc(record, func(_ uint64, entry historyEntry) bool { return entry.SeenAt < cutoff.Unix() })
			})
		} else if info, err := name.Info(); err == nil && info.ModTime().Before(cutoff) {
			_ = os.Remove(path)
		}
	}
}
