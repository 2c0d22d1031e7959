package kv

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	manifestPrefix = "MANIFEST-"
	// fillerConcurrency lets the syncs of filler tables share device flushes.
	fillerConcurrency = 16
)

// fillerSpan has no live key, and precedes all other keys.
var fillerSpan = Span{Start: []byte("\x00\x00"), End: []byte("\x00\x01")}

// replaceManifests removes the manifests that exist now, because they hold the first and last key
// of every removed table. Pebble has no call for that, but it starts a new manifest at an edit that
// adds more tables than the store has. Calls that wait together share one replacement.
func (p *Pebble) replaceManifests() error {
	requestNumber := p.manifestRequestCount.Add(1)
	p.manifestMutex.Lock()
	defer p.manifestMutex.Unlock()
	if requestNumber <= p.servedManifestRequestCount {
		return nil
	}
	requestCount := p.manifestRequestCount.Load()
	oldNames, err := p.listManifests()
	for isRotated := false; err == nil && !isRotated; {
		var names []string
		if err = p.ingestFillerTables(); err == nil {
			names, err = p.listManifests()
		}
		isRotated = slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(oldNames, name) })
	}
	// This edit follows the rotation, so the new manifest is complete and current after it.
	if err == nil {
		err = p.rewriteSpans(fillerSpan)
	}
	if err != nil {
		return err
	}
	for _, name := range oldNames {
		if err := p.fileSystem.Remove(filepath.Join(p.path, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	p.servedManifestRequestCount = requestCount
	return nil
}

func (p *Pebble) listManifests() ([]string, error) {
	names, err := p.fileSystem.List(p.path)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, manifestPrefix) }), err
}

// ingestFillerTables adds one table more than the store has. Each holds one tombstone.
func (p *Pebble) ingestFillerTables() error {
	paths := make([]string, p.database.Metrics().Total().TablesCount+1)
	var writes errgroup.Group
	writes.SetLimit(fillerConcurrency)
	for index := range paths {
		paths[index] = filepath.Join(p.path, "filler-"+strconv.Itoa(index))
		writes.Go(func() error { return p.writeFillerTable(paths[index], index) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return p.database.Ingest(p.lifetime, paths)
}

func (p *Pebble) writeFillerTable(path string, index int) error {
	writer, err := p.createTable(path, 0)
	if err != nil {
		return err
	}
	return errors.Join(writer.Delete(binary.BigEndian.AppendUint32(slices.Clone(fillerSpan.Start), uint32(index))), writer.Close())
}
