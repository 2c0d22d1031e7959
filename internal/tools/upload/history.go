package upload

import (
	"context"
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
	"time"

	"github.com/zeebo/xxh3"

	"stripeseal/internal/base/tile"
)

// This file keeps a watch from uploading again what was deleted or purged in the cluster, also after a restart.

const (
	// A record is removed once its slide has been out of the directory for historyExpiry.
	historyExpiry      = 30 * 24 * time.Hour
	historySweepPeriod = time.Hour
	fileHashSize       = 8
)

var errDeleted = errors.New("files were deleted in the cluster after their upload; to send them again, run upload without --watch")

// metadataExtensions are in lower case.
var metadataExtensions = []string{".xml", ".json", ".zmetadata", ".ini", ".txt", ".csv", ".log", ".yaml", ".yml", ".html"}

// mayHavePixels is false for descriptors and metadata, which can change without a new scan, or stay unchanged in one.
func mayHavePixels(member *file) bool {
	return !tile.IsDescriptor(member.key) && !slices.Contains(metadataExtensions, strings.ToLower(filepath.Ext(member.key)))
}

// history is a directory with a record for each slide: the hashes of the file versions that were stored. It has no names.
type history string

type fileHashSet map[uint64]bool

func (v fileVersion) computeHash() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%d %d %s", v.size, v.modifiedAt, v.key))
}

func (h history) getRecordPath(name string) string {
	return filepath.Join(string(h), fmt.Sprintf("%x", sha256.Sum256([]byte(name))))
}

func (h history) readRecord(name string) (fileHashSet, error) {
	content, err := os.ReadFile(h.getRecordPath(name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	record := fileHashSet{}
	for ; len(content) >= fileHashSize; content = content[fileHashSize:] {
		record[binary.LittleEndian.Uint64(content)] = true
	}
	return record, nil
}

func (h history) writeRecord(name string, record fileHashSet) error {
	path := h.getRecordPath(name)
	output, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	if err := errors.Join(binary.Write(output, binary.LittleEndian, slices.Collect(maps.Keys(record))), output.Sync(), output.Close()); err != nil {
		return err
	}
	return os.Rename(output.Name(), path)
}

// removeExpiredRecords takes the slides that the directory has. A failure only delays the removal.
func (h history) removeExpiredRecords(present map[string]*watchedSlide) {
	for name := range present {
		_ = os.Chtimes(h.getRecordPath(name), time.Time{}, time.Now())
	}
	entries, _ := os.ReadDir(string(h))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > historyExpiry {
			_ = os.Remove(filepath.Join(string(h), entry.Name()))
		}
	}
}

// uploadWatchedGroup is uploadGroup without the files that were deleted after an earlier upload.
func (u *uploader) uploadWatchedGroup(ctx context.Context, slides []*slide) error {
	records, tiles := make([]fileHashSet, len(slides)), make([][]*file, len(slides))
	var recorded []*file
	for index, found := range slides {
		record, err := u.history.readRecord(found.name)
		found.setError(err)
		records[index], tiles[index] = record, found.listTiles()
		unchanged := selectFiles(tiles[index], func(member *file) bool { return record[member.computeHash()] })
		// A slide in which all pixel files were replaced is a new scan. Its old one is deleted to make room for it.
		isNewScan := len(unchanged) < len(record) && slices.ContainsFunc(tiles[index], mayHavePixels) && !slices.ContainsFunc(unchanged, mayHavePixels)
		if !isNewScan || found.mayHoldOtherSlides() {
			recorded = append(recorded, unchanged...)
		}
	}
	if err := u.runBatches(ctx, recorded, u.compareFiles); err != nil {
		return err
	}
	for _, found := range slides {
		if found.isDeleted = slices.ContainsFunc(found.files, isAbsent); found.isDeleted {
			isShared := !found.isOneSpecimen()
			found.withheldReason = errDeleted
			found.files = slices.DeleteFunc(found.files, func(member *file) bool { return !isShared || isAbsent(member) })
			u.AddNotice("skipped %q, because %v", found.name, errDeleted)
		}
	}
	err := u.uploadGroup(ctx, slides)
	for index, found := range slides {
		isStored := err == nil && found.getError() == nil && !found.isDeleted
		if err := u.history.updateRecord(found.name, records[index], tiles[index], isStored); err != nil {
			u.AddNotice("a restart may upload %q again: %v", found.name, err)
		}
	}
	return err
}

// updateRecord replaces record if all tiles are stored, and otherwise adds those that were sent.
func (h history) updateRecord(name string, record fileHashSet, tiles []*file, isStored bool) error {
	updated := fileHashSet{}
	if !isStored {
		maps.Copy(updated, record)
	}
	for _, member := range tiles {
		if isStored || member.isSent {
			updated[member.computeHash()] = true
		}
	}
	if maps.Equal(updated, record) {
		return nil
	}
	return h.writeRecord(name, updated)
}
