package bench

import (
	"math"
	"math/rand/v2"
	"sync"

	"stripeseal/internal/tools/bench/dataset"
)

// selector appends the tiles of one request, at most count, to w.tiles. It is called concurrently.
type selector func(w *worker, count int)

// cursor visits the tiles of one slide after another in index order.
type cursor struct {
	mutex sync.Mutex
	next  tileRef
}

// appendTiles appends the next tiles that accept admits (all, if it is nil) until w has count
// tiles or getSlide returns nil.
func (c *cursor) appendTiles(w *worker, count int, getSlide func() *slide, accept func(tileRef) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(w.tiles) < count {
		if c.next.slide == nil || c.next.index == len(c.next.slide.states) {
			if c.next = (tileRef{slide: getSlide()}); c.next.slide == nil {
				return
			}
		}
		if accept == nil || accept(c.next) {
			w.tiles = append(w.tiles, c.next)
		}
		c.next.index++
	}
}

// selectInterleaved advances a random one of cursorCount cursors, or the next that has tiles left.
func selectInterleaved(cursorCount int, getSlide func(*worker) *slide) selector {
	cursors := make([]cursor, cursorCount)
	return func(w *worker, count int) {
		first := w.random.IntN(cursorCount)
		for offset := 0; offset < cursorCount && len(w.tiles) < count; offset++ {
			cursors[(first+offset)%cursorCount].appendTiles(w, count, func() *slide { return getSlide(w) }, nil)
		}
	}
}

// selectInOrder visits each accepted tile of the slides from getSlide once.
func selectInOrder(getSlide func() *slide, accept func(*worker, tileRef) bool) selector {
	var position cursor
	return func(w *worker, count int) {
		position.appendTiles(w, count, getSlide, func(tile tileRef) bool { return accept(w, tile) })
	}
}

// selectWholeSlide selects the first tile of each slide, to stand for the slide.
func selectWholeSlide(getSlide func() *slide) selector {
	return func(w *worker, _ int) {
		if selected := getSlide(); selected != nil {
			w.tiles = append(w.tiles, tileRef{slide: selected})
		}
	}
}

// limitSlides returns the first count results of getSlide, and then nil.
func limitSlides(count int, getSlide func() *slide) func() *slide {
	var mutex sync.Mutex
	return func() *slide {
		mutex.Lock()
		defer mutex.Unlock()
		if count <= 0 {
			return nil
		}
		count--
		return getSlide()
	}
}

func iterateSlides(slides []*slide) func() *slide {
	index := -1
	return limitSlides(len(slides), func() *slide { index++; return slides[index] })
}

// selectRandomLive samples the live tiles uniformly, by rejection.
func selectRandomLive(slides *population) selector {
	const attemptsPerSlide = 64
	return func(w *worker, count int) {
		all := slides.getAll()
		for attempts := count * len(all) * attemptsPerSlide; attempts > 0 && len(w.tiles) < count; attempts-- {
			tile := tileRef{all[w.random.IntN(len(all))], w.random.IntN(slides.slideTileCount)}
			if tile.loadState().isLive() {
				w.tiles = append(w.tiles, tile)
			}
		}
	}
}

// drawRank returns a rank below count. With isZipf, rank r has probability near 1/(r+1), normalized.
func drawRank(random *rand.Rand, count int, isZipf bool) int {
	if !isZipf {
		return random.IntN(count)
	}
	return min(int(math.Exp(random.Float64()*math.Log(float64(count+1))))-1, count-1)
}

// selectPopular samples tiles independently. Ranks are scattered, so hot tiles are not adjacent.
func selectPopular(slides []*slide, isZipf bool) selector {
	const scatterPrime = 2_654_435_761
	slideTileCount := len(slides[0].states)
	tileCount := len(slides) * slideTileCount
	return func(w *worker, count int) {
		for range count {
			index := int(uint64(drawRank(w.random, tileCount, isZipf)) * scatterPrime % uint64(tileCount))
			w.tiles = append(w.tiles, tileRef{slides[index/slideTileCount], index % slideTileCount})
		}
	}
}

// viewer is the position of one user's viewport.
type viewer struct {
	mutex              sync.Mutex
	slide              *slide
	level, column, row int
	remainingMoveCount int
}

// move zooms about the viewport's center, or pans by a whole viewport, because a browser does not
// fetch the tiles again that it already shows.
func (v *viewer) move(random *rand.Rand, levelCount int) {
	const halfWidth, halfHeight = dataset.ViewportColumnCount / 2, dataset.ViewportRowCount / 2
	direction := 2*random.IntN(2) - 1
	switch choice := random.IntN(10); {
	case choice < 3 && v.level > 0:
		v.level, v.column, v.row = v.level-1, 2*v.column+halfWidth, 2*v.row+halfHeight
	case choice == 3 && v.level < levelCount-1:
		v.level, v.column, v.row = v.level+1, (v.column-halfWidth)/2, (v.row-halfHeight)/2
	case choice%2 == 0:
		v.column += direction * dataset.ViewportColumnCount
	default:
		v.row += direction * dataset.ViewportRowCount
	}
}

// selectViewports moves a random viewer. A viewer opens a slide at its coarsest viewable level;
// the newest slides are the most popular.
func selectViewports(slides *population, pyramid dataset.Pyramid, viewerCount int, isZipf bool) selector {
	const meanMoveCount = 20
	viewers := make([]viewer, viewerCount)
	levelCount := pyramid.CountViewableLevels()
	return func(w *worker, _ int) {
		v := &viewers[w.random.IntN(viewerCount)]
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if v.remainingMoveCount--; v.remainingMoveCount >= 0 {
			v.move(w.random, levelCount)
		} else {
			complete := slides.getComplete()
			v.slide = complete[len(complete)-1-drawRank(w.random, len(complete), isZipf)]
			v.level, v.remainingMoveCount = levelCount-1, w.random.IntN(2*meanMoveCount)
			v.column, v.row = w.random.IntN(pyramid[v.level].ColumnCount), w.random.IntN(pyramid[v.level].RowCount)
		}
		level := pyramid[v.level]
		v.column = min(max(v.column, 0), level.ColumnCount-dataset.ViewportColumnCount)
		v.row = min(max(v.row, 0), level.RowCount-dataset.ViewportRowCount)
		for row := v.row; row < v.row+dataset.ViewportRowCount; row++ {
			for column := v.column; column < v.column+dataset.ViewportColumnCount; column++ {
				w.tiles = append(w.tiles, tileRef{v.slide, level.FirstIndex + row*level.ColumnCount + column})
			}
		}
	}
}
