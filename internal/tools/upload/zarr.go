package upload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"stripeseal/internal/base/tile"
)

// omeAttributes name the children of an OME-Zarr group.
type omeAttributes struct {
	Multiscales    []struct{ Datasets []omeChild }
	Plate          struct{ Wells []omeChild }
	Well           struct{ Images []omeChild }
	Labels, Series []string
}

type omeChild struct{ Path string }

func (a *omeAttributes) listChildren() []string {
	children := slices.Concat(a.Plate.Wells, a.Well.Images)
	for _, image := range a.Multiscales {
		children = append(children, image.Datasets...)
	}
	paths := slices.Clone(a.Labels)
	for _, child := range children {
		paths = append(paths, child.Path)
	}
	// bioformats2raw lists the images in their sibling OME.
	for _, name := range a.Series {
		paths = append(paths, "../"+name)
	}
	return paths
}

// zarrMetadata is any metadata file of Zarr version 2 or 3.
type zarrMetadata struct {
	Shape []int

	// Version 2.
	omeAttributes
	Chunks             []int
	DimensionSeparator string `json:"dimension_separator"`
	Compressor         struct{ ID string }
	Dtype              any

	// Version 3.
	Attributes struct {
		omeAttributes
		OME omeAttributes
	}
	ChunkGrid        zarrExtension `json:"chunk_grid"`
	ChunkKeyEncoding zarrExtension `json:"chunk_key_encoding"`
	Codecs           []zarrExtension
	DataType         any `json:"data_type"`
}

type zarrExtension struct {
	Name          string
	Configuration struct {
		ChunkShape    []int `json:"chunk_shape"`
		Separator     string
		IndexLocation string          `json:"index_location"`
		IndexCodecs   []zarrExtension `json:"index_codecs"`
	}
}

func (m *zarrMetadata) getChunkShape() []int {
	return slices.Concat(m.Chunks, m.ChunkGrid.Configuration.ChunkShape)
}

// checkZarr returns nil if the root describes the slide, every node that a group names exists, and every array has
// all chunks.
func (s *slide) checkZarr(files fileIndex) error {
	var unknown error
	var namedNodes []string
	isDescribed, chunkChecks := map[string]bool{}, map[string]func([]byte) bool{}
	for _, found := range s.files {
		directory, name := path.Split(found.key)
		if !slices.Contains(tile.ZarrMetadataNames, name) {
			continue
		}
		var metadata zarrMetadata
		err := files.readDescriptor(found.key, json.Unmarshal, &metadata)
		isArray := metadata.Shape != nil && name != ".zattrs"
		children := slices.Concat(metadata.listChildren(), metadata.Attributes.listChildren(), metadata.Attributes.OME.listChildren())
		if isArray || len(children) > 0 || err != nil {
			isDescribed[path.Clean(directory)] = true
		}
		for _, child := range children {
			namedNodes = append(namedNodes, path.Join(directory, child))
		}
		if err == nil && isArray {
			if err = metadata.requireChunks(files, directory); err == nil {
				chunkChecks[directory], err = metadata.selectChunkCheck()
			}
		}
		if err != nil && !errors.Is(err, errNoDescriptor) {
			return err
		}
		unknown = cmp.Or(unknown, err)
	}
	for _, node := range namedNodes {
		if !isDescribed[node] {
			return fmt.Errorf("its descriptor implies the array or image %q, whose metadata is missing", node)
		}
	}
	if !isDescribed[path.Clean(s.name)] && !isDescribed[s.name+"OME"] || unknown != nil {
		return cmp.Or(unknown, errNoDescriptor)
	}
	s.isWholeFile = func(key string, content []byte) bool {
		if strings.Trim(path.Base(key), "c.0123456789") != "" {
			return true
		}
		for directory := key; directory != ""; {
			directory, _ = path.Split(strings.TrimSuffix(directory, "/"))
			if isWholeChunk := chunkChecks[directory]; isWholeChunk != nil {
				return isWholeChunk(content)
			}
		}
		return true
	}
	return nil
}

// requireChunks checks the chunk grid of the array in directory.
func (m *zarrMetadata) requireChunks(files fileIndex, directory string) error {
	chunkShape := m.getChunkShape()
	if len(chunkShape) != len(m.Shape) || len(chunkShape) == 0 || slices.Min(chunkShape) <= 0 || slices.Min(m.Shape) <= 0 {
		return fmt.Errorf("%w: the array %q is empty or has no regular chunk grid", errNoDescriptor, directory)
	}
	separator := cmp.Or(m.DimensionSeparator, m.ChunkKeyEncoding.Configuration.Separator)
	if m.ChunkKeyEncoding.Name == "default" {
		separator = cmp.Or(separator, "/")
		directory += "c" + separator
	}
	separator = cmp.Or(separator, ".")
	var requireAxis func(prefix string, axis int) error
	requireAxis = func(prefix string, axis int) error {
		if axis == len(m.Shape) {
			return files.requireFile(strings.TrimSuffix(prefix, separator))
		}
		for index := range divideRoundingUp(m.Shape[axis], chunkShape[axis]) {
			if err := requireAxis(prefix+strconv.Itoa(index)+separator, axis+1); err != nil {
				return err
			}
		}
		return nil
	}
	return requireAxis(directory, 0)
}
