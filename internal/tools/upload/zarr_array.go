package upload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// This file derives the chunks of a Zarr array from its metadata.

var chunkNamePattern = regexp.MustCompile(`^(c|(c\.)?\d+(\.\d+)*)$`)

// chunkRun is count consecutive chunks of one length along an axis.
type chunkRun struct{ length, count int }

type zarrArray struct {
	// axes has the chunks along each axis.
	axes [][]chunkRun
	// keyPrefix is the first component of the key of each chunk, or empty. separator is empty if version 2 leaves it open.
	keyPrefix, separator string
	dataType             any
	codecs               []zarrExtension
	// checks has the check of a chunk for each number of elements.
	checks map[int]endCheck
}

// zarrExtension is a codec, a chunk grid or a chunk key encoding.
type zarrExtension struct {
	name    string
	options map[string]any
}

// newZarrExtension takes a name, an object of version 3, or a codec of version 2.
func newZarrExtension(value any) zarrExtension {
	name, _ := value.(string)
	fields, _ := value.(map[string]any)
	if id, isVersion2 := fields["id"].(string); isVersion2 {
		return zarrExtension{"numcodecs." + id, fields}
	} else if fields != nil {
		name, _ = fields["name"].(string)
	}
	options, _ := fields["configuration"].(map[string]any)
	return zarrExtension{name, options}
}

func convertList[Element any](value any, convert func(any) Element) (converted []Element) {
	elements, _ := value.([]any)
	for _, element := range elements {
		converted = append(converted, convert(element))
	}
	return converted
}

// convertNumber returns 0 for other values.
func convertNumber(value any) int {
	number, _ := value.(float64)
	return int(number)
}

// unmarshalMetadata takes a .zarray or a zarr.json.
func (a *zarrArray) unmarshalMetadata(content []byte, _ any) error {
	var metadata struct {
		Shape []int
		// Version 2.
		Chunks, Dtype, Filters, Compressor any
		DimensionSeparator                 string `json:"dimension_separator"`
		// Version 3.
		ChunkGrid           any `json:"chunk_grid"`
		ChunkKeyEncoding    any `json:"chunk_key_encoding"`
		DataType            any `json:"data_type"`
		Codecs              any
		StorageTransformers []json.RawMessage `json:"storage_transformers"`
	}
	if err := unmarshalJSON(content, &metadata); err != nil {
		return err
	}
	a.checks, a.separator, a.dataType = map[int]endCheck{}, metadata.DimensionSeparator, metadata.Dtype
	a.codecs = append(convertList(metadata.Filters, newZarrExtension), convertList(metadata.Codecs, newZarrExtension)...)
	if metadata.Compressor != nil {
		a.codecs = append(a.codecs, newZarrExtension(metadata.Compressor))
	}
	grid, _ := metadata.Chunks.([]any)
	if metadata.ChunkGrid != nil {
		options, encoding := newZarrExtension(metadata.ChunkGrid).options, newZarrExtension(metadata.ChunkKeyEncoding)
		if grid, _ = options["chunk_shape"].([]any); grid == nil {
			grid, _ = options["chunk_shapes"].([]any)
		}
		separator, _ := encoding.options["separator"].(string)
		switch a.dataType = metadata.DataType; encoding.name {
		case "default":
			a.keyPrefix, a.separator = "c", cmp.Or(separator, "/")
		case "v2":
			a.separator = cmp.Or(separator, ".")
		default:
			return fmt.Errorf("the chunk key encoding %q is unknown", encoding.name)
		}
	}
	if metadata.Shape == nil || len(grid) != len(metadata.Shape) || len(metadata.StorageTransformers) > 0 {
		return errors.New("it lacks a shape and a chunk grid of equal rank, or has a storage transformer")
	}
	for axis, length := range metadata.Shape {
		runs, err := listChunkRuns(grid[axis], length)
		if err != nil {
			return err
		}
		a.axes = append(a.axes, runs)
	}
	return nil
}

// listChunkRuns takes the length of all chunks of an axis, or a list of lengths and of pairs of a length and a count.
func listChunkRuns(grid any, axisLength int) (runs []chunkRun, err error) {
	entries, isRectilinear := grid.([]any)
	if !isRectilinear {
		entries = []any{[]any{grid, float64(axisLength)}}
	}
	for _, entry := range entries {
		run := chunkRun{convertNumber(entry), 1}
		if pair := convertList(entry, convertNumber); len(pair) == 2 {
			run = chunkRun{pair[0], pair[1]}
		}
		if axisLength > 0 && min(run.length, run.count) > 0 {
			run.count = min(run.count, divideRoundingUp(axisLength, run.length))
			runs, axisLength = append(runs, run), axisLength-run.length*run.count
		}
	}
	if axisLength > 0 {
		return nil, fmt.Errorf("the chunk grid %v does not cover its axis", grid)
	}
	return runs, nil
}

// expectChunks takes the directory of the array. It stops at the first chunk that is missing.
func (a *zarrArray) expectChunks(i *inspection, directory string) {
	if a.separator == "" {
		// Stores that are older than dimension_separator may be nested too.
		if a.separator = "."; i.byKey[directory+strings.Repeat("0/", max(len(a.axes), 1)-1)+"0"] != nil {
			a.separator = "/"
		}
	}
	var expectAxis func(name string, axis int) bool
	expectAxis = func(name string, axis int) bool {
		if axis == len(a.axes) {
			return i.expectFile(directory + cmp.Or(strings.TrimPrefix(name, a.separator), "0"))
		}
		index := 0
		for _, run := range a.axes[axis] {
			for end := index + run.count; index < end; index++ {
				if !expectAxis(name+a.separator+strconv.Itoa(index), axis+1) {
					return false
				}
			}
		}
		return true
	}
	for _, runs := range a.axes {
		if len(runs) == 0 {
			return
		}
	}
	expectAxis(a.keyPrefix, 0)
}

// addChunk sets the check of found, if that is a chunk of the array in directory.
func (a *zarrArray) addChunk(i *inspection, found *file, directory string) {
	name := strings.ReplaceAll(found.key[len(directory):], "/", ".")
	if !chunkNamePattern.MatchString(name) {
		return
	}
	elementCount, coordinates := 1, strings.Split(strings.TrimPrefix(name, "c."), ".")
	for axis, runs := range a.axes[:min(len(a.axes), len(coordinates))] {
		index, _ := strconv.Atoi(coordinates[axis])
		for len(runs) > 1 && index >= runs[0].count {
			index, runs = index-runs[0].count, runs[1:]
		}
		if len(runs) > 0 {
			elementCount *= runs[0].length
		}
	}
	if a.checks[elementCount] == nil {
		check, err := a.selectChunkCheck(elementCount)
		a.checks[elementCount], i.unknownEnd = check, cmp.Or(i.unknownEnd, err)
	}
	found.isWhole = a.checks[elementCount]
}
