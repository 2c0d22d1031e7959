package kv

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"stripeseal/internal/storage/device"
)

// manifestFile identifies the manifest that Pebble appends to. info is nil if it is unknown.
type manifestFile struct {
	path string
	info fs.FileInfo
}

func statManifest(path string) *manifestFile {
	info, _ := os.Stat(path) // Without info, only the name is checked.
	return &manifestFile{path: path, info: info}
}

func (m *manifestFile) isReplaced() bool {
	current := statManifest(m.path)
	return m.info != nil && current.info != nil && !os.SameFile(m.info, current.info)
}

// recordPaths saves the identities of the directory and the current manifest for CheckPaths.
func (p *Pebble) recordPaths() error {
	description, err := pebble.Peek(p.path, p.fileSystem)
	if err != nil {
		return err
	}
	p.manifest.CompareAndSwap(nil, statManifest(description.ManifestFilename))
	p.directoryInfo, err = os.Stat(p.path)
	return err
}

func (p *Pebble) handleManifestCreated(info pebble.ManifestCreateInfo) {
	if info.Err == nil {
		p.manifest.Store(statManifest(info.Path))
	}
}

// CheckPaths returns an error that matches device.ErrDisplaced if the store's directory has been replaced, or
// lacks the current manifest or a live table. Any other error means that this is unknown. The store must be open and writable.
func (p *Pebble) CheckPaths() error {
	if info, err := os.Stat(p.path); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, p.directoryInfo) {
		return fmt.Errorf("%w: %s", device.ErrFileReplaced, p.path)
	}
	if manifest := p.manifest.Load(); manifest.isReplaced() {
		return fmt.Errorf("%w: %s", device.ErrFileReplaced, manifest.path)
	}
	// Only a file that is required both before and after the listing must be in it.
	before, beforeErr := p.listRequiredFiles()
	names, listErr := p.fileSystem.List(p.path)
	after, afterErr := p.listRequiredFiles()
	if err := errors.Join(beforeErr, listErr, afterErr); err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range before {
		if _, isListed := slices.BinarySearch(names, name); isListed || !slices.Contains(after, name) {
			continue
		}
		// Some file systems skip entries of a directory that changes during the listing.
		path := filepath.Join(p.path, name)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %s", device.ErrFileReplaced, path)
		}
	}
	return nil
}

func (p *Pebble) listRequiredFiles() ([]string, error) {
	names, err := p.listLiveTables()
	return append(names, filepath.Base(p.manifest.Load().path)), err
}
