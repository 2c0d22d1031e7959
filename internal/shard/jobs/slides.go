package jobs

import (
	"slices"
	"strings"

	"stripeseal/internal/base/tile"
)

// maxNumberedSlideCount is the most directories of one locality that count as interleaved slides.
// More would be the columns of one slide, or too small for stripes of their own.
const maxNumberedSlideCount = 64

// getSlide returns the prefix of the tiles that are expected to expire together with this one.
func (t *liveTile) getSlide() tile.RoutingKey {
	if t.slide != "" {
		return t.slide
	}
	return t.key.GetLocality()
}

// getFirstDirectory returns key up to the end of its first directory below locality, if it has one.
func getFirstDirectory(key, locality tile.RoutingKey) tile.RoutingKey {
	return key[:len(locality)+strings.IndexByte(string(key[len(locality):]), '/')+1]
}

// identifySlides sets the slide of tiles, which are in arrival order. It is the locality, unless that
// holds slides with names such as slides/0017/, which routing takes for coordinates. They differ from
// the levels of one slide in that several arrive at once and at similar rates.
func identifySlides(tiles []*liveTile) {
	type arrivals struct {
		locality tile.RoutingKey
		// counts is the tiles in the third and in the last quarter.
		counts [2]int
	}
	directories := map[tile.RoutingKey]*arrivals{}
	for index, member := range tiles {
		member.slide = member.key.GetLocality()
		if quarter := 4*index/len(tiles) - 2; quarter >= 0 {
			directory := getFirstDirectory(member.key, member.slide)
			if directories[directory] == nil {
				directories[directory] = &arrivals{locality: member.slide}
			}
			directories[directory].counts[quarter]++
		}
	}
	interleavedCounts := map[tile.RoutingKey][]int{}
	for _, directory := range directories {
		if counts := directory.counts; counts[0] > 0 && counts[1] > 0 {
			interleavedCounts[directory.locality] = append(interleavedCounts[directory.locality], counts[0]+counts[1])
		}
	}
	hasSlides := map[tile.RoutingKey]bool{}
	for locality, counts := range interleavedCounts {
		slices.Sort(counts)
		if last := len(counts) - 1; last > 0 && last < maxNumberedSlideCount && 2*counts[last-1] >= counts[last] {
			hasSlides[locality] = true
		}
	}
	for _, member := range tiles {
		if hasSlides[member.slide] {
			member.slide = getFirstDirectory(member.key, member.slide)
		}
	}
}
