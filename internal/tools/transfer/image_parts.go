package transfer

import (
	"context"
	"slices"
	"strings"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
)

// The parts of an image are its descriptor and the tiles in its named directories. Its state counts none of them, so each
// verification of its marker compares them separately.

// listImagesOfPart leaves out directory objects, which a mount or an S3 browser may add to a copy.
func listImagesOfPart(key string) []string {
	if strings.HasSuffix(key, "/") {
		return nil
	}
	return tile.ListOuterImages(key)
}

func isPartOfImage(key, slide string) bool { return slices.Contains(listImagesOfPart(key), slide) }

// findPartNames returns the key of the descriptor of slide, if that starts with root, or the prefix of its named directories.
func findPartNames(slide, root string) (keys, prefixes []string) {
	if descriptor, isDeepZoom := tile.GetDescriptorKey(slide); isDeepZoom && strings.HasPrefix(descriptor, root) {
		return []string{descriptor}, nil
	} else if tile.IsZarrDirectory(slide) && strings.HasPrefix(slide, root) {
		return nil, []string{slide}
	}
	return nil, nil
}

func mayHaveParts(slide, root string) bool {
	keys, prefixes := findPartNames(slide, root)
	return len(keys)+len(prefixes) > 0
}

// visitStoredParts visits the parts of slide that stored has. slide and the visited keys have the prefix root in place of stored.Prefix.
func visitStoredParts(ctx context.Context, store Lister, stored Location, root, slide string, visit func(*client.Info)) error {
	keys, prefixes := findPartNames(slide, root)
	for _, names := range [][]string{keys, prefixes} {
		for index, name := range names {
			names[index] = stored.Prefix + name[len(root):]
		}
	}
	for infos, err := range listTiles(ctx, retryingLister{store}, stored.Bucket, keys, prefixes) {
		if err != nil {
			return err
		}
		for _, info := range infos {
			if info.Key = root + info.Key[len(stored.Prefix):]; isPartOfImage(info.Key, slide) {
				visit(&info)
			}
		}
	}
	return nil
}
