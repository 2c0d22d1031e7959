package segment

import (
	"cmp"
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
)

const (
	// bandHeight is the number of rows that are stored column by column. See journal/decisions/tile-order.md.
	bandHeight = 4
	// maxNumberLength keeps a coordinate within coordinateBits.
	maxNumberLength = 8
	coordinateBits  = 27
)

// GridKey is a key that is split into its plane (the level, and channel if any) and coordinates.
type GridKey struct {
	Plane       string
	Column, Row uint64
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

// cutNumber removes the decimal number at the end of text.
func cutNumber(text string) (rest string, number uint64, isFound bool) {
	start := len(text)
	for scale := uint64(1); start > 0 && len(text)-start < maxNumberLength && isDigit(text[start-1]); scale *= 10 {
		start--
		number += scale * uint64(text[start]-'0')
	}
	return text[:start], number, start < len(text)
}

func trimExtension(key tile.RoutingKey) string {
	name := string(key)
	if index := strings.LastIndexAny(name, "./"); index >= 0 && index+1 < len(name) && name[index] == '.' && !isDigit(name[index+1]) {
		return name[:index]
	}
	return name
}

// CutLastDigit returns the part of key before the last digit of its coordinates, if it has any.
func CutLastDigit(key tile.RoutingKey) (prefix tile.RoutingKey, isFound bool) {
	name := trimExtension(key)
	if name == "" || !isDigit(name[len(name)-1]) {
		return "", false
	}
	return key[:len(name)-1], true
}

// ParseGridKey recognizes "column_row.extension" (DeepZoom), "row/column" and "row.column" (Zarr),
// and a single number, which becomes the column (DICOM frames). Any other key is its own plane.
func ParseGridKey(key tile.RoutingKey) GridKey {
	rest, last, isFound := cutNumber(trimExtension(key))
	if !isFound || rest == "" {
		return GridKey{Plane: string(key)}
	}
	plane, first, isFound := cutNumber(rest[:len(rest)-1])
	switch separator := rest[len(rest)-1]; {
	case isFound && (separator == '_' || separator == '-'):
		return GridKey{Plane: plane, Column: first, Row: last}
	case isFound && (separator == '/' || separator == '.'):
		return GridKey{Plane: plane, Column: last, Row: first}
	default:
		return GridKey{Plane: rest, Column: last}
	}
}

// getBandPosition orders a plane by bands of bandHeight rows, and each band column by column.
func getBandPosition(column, row uint64) uint64 {
	return (row/bandHeight<<coordinateBits|column)*bandHeight + row%bandHeight
}

// getStorageOrder returns the indexes of tiles, sorted by plane and then by band position.
func getStorageOrder(tiles []Tile) []int {
	type sortKey struct {
		plane    string
		position uint64
		index    int
	}
	keys := make([]sortKey, len(tiles))
	for index := range tiles {
		grid := ParseGridKey(tiles[index].Key)
		if index > 0 && grid.Plane == keys[index-1].plane {
			grid.Plane = keys[index-1].plane // Strings at one address compare in constant time.
		}
		keys[index] = sortKey{plane: grid.Plane, position: getBandPosition(grid.Column, grid.Row), index: index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.plane != b.plane {
			return strings.Compare(a.plane, b.plane)
		}
		return cmp.Or(cmp.Compare(a.position, b.position), a.index-b.index)
	})
	order := make([]int, len(tiles))
	for rank := range keys {
		order[rank] = keys[rank].index
	}
	return order
}
