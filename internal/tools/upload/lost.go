package upload

import (
	"context"
	"fmt"
	"slices"

	"stripeseal/internal/base/tile"
)

// This file decides whether a file may replace a tile whose content and ETag are both lost.

// minDistinctSizeCount is the number of different sizes whose equality identifies a slide.
const minDistinctSizeCount = 8

func isUnknown(member *file) bool { return member.comparison == tile.ComparisonUnknown }

// checkUnknownFiles follows the comparison of the ETags. Each such tile must have the size of its file.
func (u *uploader) checkUnknownFiles(ctx context.Context, batch []*file) error {
	var pairs []string
	for _, member := range batch {
		pairs = append(pairs, member.key, tile.FormatComparedSize(member.size))
	}
	comparisons, err := u.bucket.CompareETags(ctx, pairs)
	for index, comparison := range comparisons {
		if member := batch[index]; comparison != tile.ComparisonUnknown {
			member.slide.setError(fmt.Errorf("%q is stored unreadable with another size; upload to another prefix, or delete the stored slide first", member.key))
		}
	}
	return err
}

// checkIdentity requires evidence that the stored slide is this one: another tile with an equal ETag, or many equal sizes.
func (s *slide) checkIdentity() {
	unknown, sizes := selectFiles(s.files, isUnknown), map[int64]bool{}
	for _, member := range unknown {
		sizes[member.size] = true
	}
	if len(unknown) > 0 && len(sizes) < minDistinctSizeCount && !slices.ContainsFunc(s.listTiles(), func(member *file) bool {
		return !isAbsent(member) && !isUnknown(member) && !tile.IsDescriptor(member.key)
	}) {
		s.setError(fmt.Errorf("%q has lost its ETag, and no other tile shows that the stored slide is this one; delete it first, or use import", unknown[0].key))
	}
}
