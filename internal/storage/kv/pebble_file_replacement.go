package kv

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"stripeseal/internal/storage/device"
)

// markerPrefixes start the names of the empty files that hold the current manifest's name and the format version.
var markerPrefixes = []string{"marker.manifest.", "marker.format-version."}

// fileIdentities is the files that the store has opened or created.
type fileIdentities struct {
	manifestName atomic.Pointer[string]
	// infos maps the name of a table or a manifest, or "." for the directory, to its fs.FileInfo.
	infos sync.Map
}

func (p *Pebble) recordIdentity(name string) {
	// After an error, only the name is checked.
	if info, err := os.Stat(filepath.Join(p.path, name)); err == nil {
		p.identities.infos.Store(name, info)
	}
}

// recordPaths saves the identities of the directory, the current manifest and the live tables for CheckPaths.
func (p *Pebble) recordPaths() error {
	description, err := pebble.Peek(p.path, p.fileSystem)
	if err != nil {
		return err
	}
	p.identities.manifestName.CompareAndSwap(nil, new(filepath.Base(description.ManifestFilename)))
	files, err := p.listRequiredFiles()
	for _, file := range files {
		p.recordIdentity(file.name)
	}
	return err
}

// addIdentityHandlers makes listener keep the identities current.
func (p *Pebble) addIdentityHandlers(listener *pebble.EventListener) {
	listener.ManifestCreated = func(info pebble.ManifestCreateInfo) {
		if name := filepath.Base(info.Path); info.Err == nil {
			p.recordIdentity(name)
			p.identities.manifestName.Store(&name)
		}
	}
	listener.TableCreated = func(info pebble.TableCreateInfo) { p.recordIdentity(filepath.Base(info.Path)) }
	listener.TableIngested = func(info pebble.TableIngestInfo) {
		for _, table := range info.Tables {
			p.recordIdentity(table.FileNum.String() + tableSuffix)
		}
	}
	listener.ManifestDeleted = func(info pebble.ManifestDeleteInfo) { p.identities.infos.Delete(filepath.Base(info.Path)) }
	listener.TableDeleted = func(info pebble.TableDeleteInfo) { p.identities.infos.Delete(filepath.Base(info.Path)) }
}

// CheckPaths returns an error that matches device.ErrFileReplaced if the store's directory, its current manifest, a
// marker or a live table is deleted or replaced. Any other error means that this is unknown. The store must be open
// and writable.
func (p *Pebble) CheckPaths() error {
	files, result := p.listRequiredFiles()
	for _, file := range files {
		if err := p.checkIdentity(file); !errors.Is(err, device.ErrFileReplaced) {
			result = errors.Join(result, err)
		} else if required, _ := p.listRequiredFiles(); slices.Contains(required, file) {
			return err // A compaction has not removed it meanwhile.
		}
	}
	return errors.Join(result, p.checkMarkers())
}

// checkIdentity also compares the size of a table, since a copy onto it keeps its inode.
func (p *Pebble) checkIdentity(file requiredFile) error {
	path := filepath.Join(p.path, file.name)
	recorded, isRecorded := p.identities.infos.Load(file.name)
	switch current, err := os.Stat(path); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err != nil, isRecorded && !os.SameFile(current, recorded.(fs.FileInfo)), file.size > 0 && current.Size() != file.size:
		return fmt.Errorf("%w: %s", device.ErrFileReplaced, path)
	}
	return nil
}

// checkMarkers repeats its listing, which can miss both names of a marker that Pebble is replacing.
func (p *Pebble) checkMarkers() error {
	const listingCount = 3
	missing := slices.Clone(markerPrefixes)
	for range listingCount {
		names, err := p.fileSystem.List(p.path)
		missing = slices.DeleteFunc(missing, func(prefix string) bool {
			return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
		})
		if err != nil || len(missing) == 0 {
			return err
		}
	}
	return fmt.Errorf("%w: %s*", device.ErrFileReplaced, filepath.Join(p.path, missing[0]))
}

// requiredFile is one that the next start needs. size is 0 unless it is a table.
type requiredFile struct {
	name string
	size int64
}

func (p *Pebble) listRequiredFiles() ([]requiredFile, error) {
	files := []requiredFile{{name: "."}, {name: *p.identities.manifestName.Load()}}
	levels, err := p.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		file := requiredFile{name: table.BackingSSTNum.String() + tableSuffix}
		if !table.Virtual {
			file.size = int64(table.Size)
		}
		files = append(files, file)
	}
	return files, err
}
