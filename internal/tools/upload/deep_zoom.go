package upload

import (
	"fmt"
	"math/bits"
	"strings"
)

type deepZoomImage struct {
	Format   string `xml:",attr"`
	TileSize int    `xml:",attr"`
	Size     struct {
		Width  int `xml:",attr"`
		Height int `xml:",attr"`
	}
}

// checkDeepZoom expects every tile of every level.
func (i *inspection) checkDeepZoom() error {
	var image deepZoomImage
	key := i.getDescriptorKey()
	if i.byKey[key] == nil {
		i.addAbsent("its descriptor %q is missing", key)
		return nil
	} else if err := i.readDescriptor(key, unmarshalXML, &image); err != nil {
		return err
	} else if min(image.Size.Width, image.Size.Height, image.TileSize, len(image.Format)) <= 0 {
		return fmt.Errorf("its descriptor %q lacks Format, TileSize, Width or Height", key)
	}
	i.expectImages(image.Format)
	length := max(image.Size.Width, image.Size.Height)
	// With the depth onetile or one, libvips numbers fewer levels from 0. Their last has more tiles than that of a whole pyramid.
	for _, lastLevel := range []int{bits.Len(uint(divideRoundingUp(length, image.TileSize) - 1)), 0} {
		if length > image.TileSize && image.findMissingTile(i, lastLevel) == "" {
			return nil
		}
	}
	if missing := image.findMissingTile(i, bits.Len(uint(length-1))); missing != "" {
		i.expectFile(missing)
	}
	return nil
}

// findMissingTile returns an empty key if there is none.
func (d *deepZoomImage) findMissingTile(i *inspection, lastLevel int) string {
	width, height := d.Size.Width, d.Size.Height
	for level := lastLevel; level >= 0; level-- {
		for row := range divideRoundingUp(height, d.TileSize) {
			for column := range divideRoundingUp(width, d.TileSize) {
				if key := fmt.Sprintf("%s%d/%d_%d.%s", i.name, level, column, row, d.Format); i.byKey[key] == nil {
					return key
				}
			}
		}
		width, height = divideRoundingUp(width, 2), divideRoundingUp(height, 2)
	}
	return ""
}

// expectImages takes the extension of the tiles, without its dot.
func (i *inspection) expectImages(format string) {
	if !hasImageExtension("." + format) {
		i.unknownEnd = fmt.Errorf("the end of a tile of the format %q cannot be recognized", format)
	}
	for _, found := range i.files {
		if strings.HasSuffix(found.key, "."+format) {
			found.isWhole = isWholeTile
		}
	}
}
