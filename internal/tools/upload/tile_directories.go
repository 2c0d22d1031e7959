package upload

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"strings"
)

// This file checks Zoomify and IIIF pyramids, whose tiles are in named subdirectories.

const (
	zoomifyDescriptorName = "ImageProperties.xml"
	iiifDescriptorName    = "info.json"
)

var (
	zoomifyGroupPattern = regexp.MustCompile(`^TileGroup\d+$`)
	iiifRegionPattern   = regexp.MustCompile(`^\d+,\d+,\d+,\d+$`)
	iiifSizePattern     = regexp.MustCompile(`^(\d+,\d*|full|max)$`)
)

// checkZoomify expects the last level, and NUMTILES tiles in all. Writers round the sizes of the other levels differently.
func (i *inspection) checkZoomify() error {
	var image struct {
		Width     int `xml:"WIDTH,attr"`
		Height    int `xml:"HEIGHT,attr"`
		TileSize  int `xml:"TILESIZE,attr"`
		TileCount int `xml:"NUMTILES,attr"`
	}
	key := i.name + zoomifyDescriptorName
	if isDecoded, err := i.readSignedDescriptor(key, '<', unmarshalXML, &image); !isDecoded {
		return err
	} else if min(image.Width, image.Height, image.TileSize, image.TileCount) <= 0 {
		return fmt.Errorf("its descriptor %q lacks WIDTH, HEIGHT, TILESIZE or NUMTILES", key)
	}
	tileCount, format := 0, "jpg"
	for _, found := range i.listTiles() {
		if zoomifyGroupPattern.MatchString(path.Base(path.Dir(found.key))) && strings.Count(path.Base(found.key), "-") == 2 {
			tileCount, format = tileCount+1, strings.TrimPrefix(path.Ext(found.key), ".")
		}
	}
	i.expectImages(format)
	if expectedCount := max(image.TileCount, divideRoundingUp(image.Width, image.TileSize)*divideRoundingUp(image.Height, image.TileSize)); tileCount < expectedCount {
		i.addAbsent("its descriptor implies %d tiles, and it has %d", expectedCount, tileCount)
	}
	return nil
}

// checkIIIF expects an image of each region of each scale factor, and of each size of the full image.
func (i *inspection) checkIIIF() error {
	var image struct {
		Width, Height int
		Sizes         []struct{ Width int }
		Tiles         []struct {
			Width, Height int
			ScaleFactors  []int
		}
	}
	key := i.name + iiifDescriptorName
	if isDecoded, err := i.readSignedDescriptor(key, '{', unmarshalJSON, &image); !isDecoded {
		return err
	} else if min(image.Width, image.Height) <= 0 {
		return fmt.Errorf("its descriptor %q lacks width or height", key)
	}
	// Versions and writers spell a size differently, so a region has one image for each scale factor that implies it.
	wholeRegion, imageCounts, format := fmt.Sprintf("0,0,%d,%d", image.Width, image.Height), map[string]int{}, "jpg"
	hasSize, roundsUp := map[string]bool{}, false
	for _, found := range i.listTiles() {
		if names := strings.Split(found.key[len(i.name):], "/"); len(names) == 4 && iiifSizePattern.MatchString(names[1]) {
			region := strings.Replace(names[0], "full", wholeRegion, 1)
			imageCounts[region]++
			hasSize[region+"/"+names[1]] = true
			// Each of image.Sizes may be rounded in its own way.
			roundsUp = roundsUp || (region != wholeRegion || len(image.Sizes) == 0) && isRoundedUp(region, names[1])
			format = strings.TrimPrefix(path.Ext(found.key), ".")
		}
	}
	i.expectImages(format)
	if count := imageCounts[wholeRegion]; count < len(image.Sizes) || len(imageCounts) == 0 {
		i.addAbsent("its descriptor implies more than %d sizes of the full image", count)
	} else if len(image.Tiles) == 0 {
		i.addUndescribed("its descriptor %q has no tiles", key)
	}
	isCounted, absentTinyRegion := map[string]bool{}, ""
	for _, grid := range image.Tiles {
		for _, factor := range grid.ScaleFactors {
			width, height := grid.Width*factor, cmp.Or(grid.Height, grid.Width)*factor
			if min(width, height) <= 0 {
				return fmt.Errorf("its descriptor %q has a tile size or scale factor that is not positive", key)
			}
			for top := 0; top < image.Height && i.absent == nil; top += height {
				for left := 0; left < image.Width && i.absent == nil; left += width {
					regionWidth, regionHeight := min(width, image.Width-left), min(height, image.Height-top)
					region := fmt.Sprintf("%d,%d,%d,%d", left, top, regionWidth, regionHeight)
					name := fmt.Sprintf("%s/%d,", region, divideRoundingUp(regionWidth, factor))
					if !hasSize[name] {
						name += fmt.Sprint(divideRoundingUp(regionHeight, factor))
					}
					// Scale factors can share an image, and a writer that rounds down has no region of less than a pixel.
					isTiny := left > 0 && regionWidth < factor || top > 0 && regionHeight < factor || factor > max(image.Width, image.Height)
					if isCounted[name] {
						continue
					} else if isTiny && !hasSize[name] && !roundsUp {
						absentTinyRegion = region
						continue
					}
					roundsUp = roundsUp || isTiny
					isCounted[name] = hasSize[name]
					if imageCounts[region]--; imageCounts[region] < 0 {
						i.addAbsent("its descriptor implies the region %q at the scale factor %d, which is missing", region, factor)
					}
				}
			}
		}
	}
	if roundsUp && absentTinyRegion != "" {
		i.addAbsent("it has other regions of less than a pixel, but %q is missing", absentTinyRegion)
	}
	return nil
}

// isRoundedUp reports whether the width in size results from that of region only by a power of two and rounding up.
func isRoundedUp(region, size string) (roundsUp bool) {
	var left, top, regionWidth, regionHeight, width int
	if _, err := fmt.Sscanf(region+"/"+size, "%d,%d,%d,%d/%d,", &left, &top, &regionWidth, &regionHeight, &width); err != nil {
		return false
	}
	for factor := 1; factor > 0 && factor <= regionWidth; factor *= 2 {
		if regionWidth/factor == width {
			return false
		}
		roundsUp = roundsUp || divideRoundingUp(regionWidth, factor) == width
	}
	return roundsUp
}
