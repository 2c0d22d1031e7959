package upload

import (
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"stripeseal/internal/base/tile"
)

// This file checks the hierarchy of a Zarr store of version 2 or 3. A node is named by its directory, with a final slash.

const (
	omeXMLName               = "OME/METADATA.ome.xml"
	consolidatedMetadataName = ".zmetadata"
)

// omeAttributes name the children of an OME-Zarr group.
type omeAttributes struct {
	Multiscales    []struct{ Datasets []omeChild }
	Plate          struct{ Wells []omeChild }
	Well           struct{ Images []omeChild }
	Labels, Series []string
	Layout         any `json:"bioformats2raw.layout"`
}

type omeChild struct{ Path string }

// listChildren returns paths relative to the group in directory.
func (a *omeAttributes) listChildren(directory string) (paths []string) {
	children := slices.Concat(a.Plate.Wells, a.Well.Images)
	for _, image := range a.Multiscales {
		children = append(children, image.Datasets...)
	}
	for _, child := range children {
		paths = append(paths, child.Path)
	}
	switch path.Base(directory) {
	case "labels":
		paths = append(paths, a.Labels...)
	case "OME": // bioformats2raw lists the images in their sibling.
		for _, name := range a.Series {
			paths = append(paths, "../"+name)
		}
	}
	return slices.DeleteFunc(paths, func(name string) bool { return name == "" })
}

// zarrNode is an array or a group.
type zarrNode struct {
	// array is nil for a group.
	array      *zarrArray
	attributes omeAttributes
	// isDeclared is false if it has only a .zattrs.
	isDeclared bool
}

// isDescribed reports whether the node's metadata implies its content.
func (n *zarrNode) isDescribed(directory string) bool {
	return n != nil && (n.array != nil || len(n.attributes.listChildren(directory)) > 0)
}

// checkZarr requires the metadata of the root, of every node that a group names, and of every chunk. It expects all chunks.
func (i *inspection) checkZarr() error {
	nodes := map[string]*zarrNode{}
	i.isArray = map[string]bool{}
	for _, found := range i.files {
		if err := i.readZarrMetadata(found.key, nodes); err != nil {
			return err
		}
	}
	root := nodes[i.name]
	if root == nil {
		return fmt.Errorf("the directory %q lacks its descriptor: zarr.json, .zgroup or .zarray", i.path)
	}
	for _, directory := range slices.Sorted(maps.Keys(nodes)) {
		if err := i.checkZarrNode(directory, nodes); err != nil {
			return err
		}
	}
	for _, found := range i.files {
		directory := getParentName(found.key)
		for nodes[directory] == nil {
			directory = getParentName(directory)
		}
		if array := nodes[directory].array; array != nil {
			array.addChunk(i, found, directory)
		} else if chunkNamePattern.MatchString(path.Base(found.key)) {
			return fmt.Errorf("the chunk %q lacks the descriptor of its array", found.key)
		}
	}
	for _, empty := range i.emptyPaths {
		// A writer leaves the directories of the chunks that it has deleted.
		if !chunkNamePattern.MatchString(filepath.Base(empty)) {
			i.addAbsent("the directory %q is empty", empty)
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(nodes)), func(node *zarrNode) bool { return node.array != nil }) {
		i.addAbsent("it has no array")
	}
	if root.attributes.Layout != nil || nodes[i.name+"OME/"].isDescribed("OME") {
		return i.checkSeries(nodes)
	} else if !root.isDescribed(i.name) {
		i.addUndescribed("the root group names no arrays")
	}
	return nil
}

// readZarrMetadata adds what key says to nodes, if it is a metadata file.
func (i *inspection) readZarrMetadata(key string, nodes map[string]*zarrNode) error {
	directory, name := path.Split(key)
	if !tile.IsZarrMetadata(key) {
		return nil
	}
	var fields map[string]json.RawMessage
	if err := i.readDescriptor(key, unmarshalJSON, &fields); err != nil {
		return err
	}
	if name == consolidatedMetadataName {
		i.expectConsolidatedFiles(fields["metadata"], directory, "")
		return nil
	} else if nodes[directory] == nil {
		nodes[directory] = &zarrNode{}
	}
	node := nodes[directory]
	if name == ".zattrs" {
		attributes, _ := json.Marshal(fields) // They have been decoded.
		node.addAttributes(attributes)
		return nil
	}
	node.isDeclared = true
	if name == ".zarray" || fields["shape"] != nil || string(fields["node_type"]) == `"array"` {
		node.array, i.isArray[directory] = &zarrArray{}, true
		return i.readDescriptor(key, node.array.unmarshalMetadata, nil)
	}
	node.addAttributes(fields["attributes"])
	var consolidated struct{ Metadata json.RawMessage }
	if json.Unmarshal(fields["consolidated_metadata"], &consolidated) == nil {
		i.expectConsolidatedFiles(consolidated.Metadata, directory, "/zarr.json")
	}
	return nil
}

// addAttributes skips those of other types, because a user may store anything under any name.
func (n *zarrNode) addAttributes(content []byte) {
	_ = json.Unmarshal(content, &n.attributes)
	_ = json.Unmarshal(content, &struct{ OME *omeAttributes }{&n.attributes})
}

// expectConsolidatedFiles takes a JSON object whose names, followed by suffix, are files in directory.
func (i *inspection) expectConsolidatedFiles(content []byte, directory, suffix string) {
	var entries map[string]json.RawMessage
	_ = json.Unmarshal(content, &entries) // Readers do without them.
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if key := directory + name + suffix; tile.IsZarrMetadata(key) && string(entries[name]) != "{}" {
			i.expectFile(key)
		}
	}
}

func (i *inspection) checkZarrNode(directory string, nodes map[string]*zarrNode) error {
	node, parent := nodes[directory], getParentName(directory)
	if !node.isDeclared {
		return fmt.Errorf("%q has a .zattrs, but neither a .zgroup nor a .zarray", directory)
	} else if directory != i.name && nodes[parent] == nil {
		i.addAbsent("the metadata of the group %q is missing", parent)
	}
	if node.array != nil {
		node.array.expectChunks(i, directory)
		return nil
	}
	for _, child := range node.attributes.listChildren(directory) {
		if name := path.Join(directory, child) + "/"; !nodes[name].isDescribed(name) {
			return fmt.Errorf("its descriptor implies the array or image %q, whose metadata is missing", name)
		}
	}
	isLabels := path.Base(directory) == "labels" && nodes[parent] != nil && len(nodes[parent].attributes.Multiscales) > 0
	if isLabels && node.attributes.Labels == nil {
		i.addAbsent("the attribute labels of the group %q is missing", directory)
	}
	return nil
}

// checkSeries takes a store in the layout of bioformats2raw. Without a plate or a list of series, its images are numbered.
func (i *inspection) checkSeries(nodes map[string]*zarrNode) error {
	var metadata struct{ Image []struct{} }
	if key := i.name + omeXMLName; i.byKey[key] != nil {
		if err := i.readDescriptor(key, unmarshalXML, &metadata); err != nil {
			return err
		}
	} else if nodes[i.name+"OME/"] != nil {
		i.expectFile(key)
	} else {
		i.addUndescribed("%q is missing", key)
	}
	if nodes[i.name].isDescribed(i.name) || nodes[i.name+"OME/"].isDescribed("OME") {
		return nil
	}
	for index := 0; index < max(len(metadata.Image), 1) || nodes[i.name+strconv.Itoa(index)+"/"] != nil; index++ {
		if name := i.name + strconv.Itoa(index) + "/"; !nodes[name].isDescribed(name) {
			return fmt.Errorf("its descriptor implies the image %q, whose metadata is missing", name)
		}
	}
	return nil
}
