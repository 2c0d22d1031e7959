package dataset

import "math"

const (
	// ViewportColumnCount is the width of a viewport, in tiles.
	ViewportColumnCount = 7
	// ViewportRowCount is the height of a viewport, in tiles.
	ViewportRowCount = 5
	// ViewportTileCount is the number of tiles in a viewport.
	ViewportTileCount = ViewportColumnCount * ViewportRowCount

	// The smallest slide has one level that holds a viewport.
	minSlideTileCount = 100
	maxSlideTileCount = 10_000_000
)

// Level is one resolution of a slide. Its tiles have consecutive indexes, in row order.
type Level struct {
	FirstIndex  int
	ColumnCount int
	// RowCount excludes the incomplete last row that level 0 may have.
	RowCount int
}

// Pyramid lists the levels from full resolution down to one tile. The coarsest level has index 0.
type Pyramid []Level

func newPyramid(tileCount int) Pyramid {
	columnCount := int(math.Ceil(math.Sqrt(float64(tileCount))))
	for rowCount := 1; ; rowCount++ {
		pyramid := Pyramid{{ColumnCount: columnCount, RowCount: rowCount}}
		for last := pyramid[0]; last.ColumnCount*last.RowCount > 1; last = pyramid[len(pyramid)-1] {
			pyramid = append(pyramid, Level{ColumnCount: (last.ColumnCount + 1) / 2, RowCount: (last.RowCount + 1) / 2})
		}
		nextIndex := 0
		for level := len(pyramid) - 1; level >= 0; level-- {
			pyramid[level].FirstIndex = nextIndex
			nextIndex += pyramid[level].ColumnCount * pyramid[level].RowCount
		}
		if nextIndex >= tileCount {
			pyramid[0].RowCount = (tileCount - pyramid[0].FirstIndex) / columnCount
			return pyramid
		}
	}
}

// LocateTile returns the coordinates of the tile at index.
func (p Pyramid) LocateTile(index int) (level, column, row int) {
	for index < p[level].FirstIndex {
		level++
	}
	offset := index - p[level].FirstIndex
	return level, offset % p[level].ColumnCount, offset / p[level].ColumnCount
}

// CountViewableLevels returns how many levels, from level 0, hold a whole viewport.
func (p Pyramid) CountViewableLevels() int {
	count := 0
	for p[count].ColumnCount >= ViewportColumnCount && p[count].RowCount >= ViewportRowCount {
		count++
	}
	return count
}
