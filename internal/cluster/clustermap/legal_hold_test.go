package clustermap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"stripeseal/internal/base/tile"
)

func TestLegalHoldsAgreeWithASearchOfEachHold(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() (key string) {
		for range random.IntN(4) {
			key += []string{"a", "b", "/", ".dzi", "_files/"}[random.IntN(5)]
		}
		return key
	}
	for range 2000 {
		var all []LegalHold
		for range random.IntN(6) {
			all = append(all, LegalHold{Bucket: fmt.Sprint("bucket", random.IntN(2)), Prefix: "a" + drawKey(), IsPartial: random.IntN(3) == 0})
		}
		holds := NewLegalHolds(1, all)
		for range 50 {
			key := "a" + drawKey() + drawKey()
			isHeld := slices.ContainsFunc(all, func(hold LegalHold) bool {
				return hold.Bucket == "bucket0" && (tile.Scope(hold.Prefix).Contains(key) || hold.IsPartial && strings.HasPrefix(key, hold.Prefix))
			})
			if found := holds.Find("bucket0", key); (found != nil) != isHeld || isHeld && !found.Overlaps([]string{key}, nil) {
				t.Fatalf("Find(%q) = %v in %v, expected a hold: %t", key, found, all, isHeld)
			}
			overlaps := slices.ContainsFunc(all, func(hold LegalHold) bool { return hold.Bucket == "bucket0" && hold.Overlaps(nil, []string{key}) })
			if found := holds.FindOverlap("bucket0", key); (found != nil) != overlaps {
				t.Fatalf("FindOverlap(%q) = %v in %v, expected a hold: %t", key, found, all, overlaps)
			}
			end, _ := holds.FindHeldEnd("bucket0", key)
			if next := "a" + drawKey() + drawKey(); isHeld != (end > key) || key < next && next < end && holds.Find("bucket0", next) == nil {
				t.Fatalf("FindHeldEnd(%q) = %q in %v, and the next key is %q", key, end, all, next)
			}
		}
	}
}

func TestLegalHoldHasOnlyTheContentOfItsUploads(t *testing.T) {
	holds, id := NewLegalHolds(1, []LegalHold{{Bucket: "b", Prefix: "study-1"}}), strings.Repeat("0", tile.UploadIDLength)
	for _, test := range []struct {
		bucket, key string
		isHeld      bool
	}{
		{"b" + tile.PiecesSuffix, tile.NewUploadKey("study-1", id) + "/00ff-1", true},
		{"b" + tile.PiecesSuffix, tile.NewUploadKey("study-10", id) + "/00ff-1", false},
		{"b" + tile.PiecesSuffix, tile.NewUploadKey("study-1", id) + "/" + tile.PartRecordGroup + "-1", false},
		{"b" + tile.UploadsSuffix, tile.NewUploadKey("study-1", id), false},
	} {
		if isHeld := holds.Find(test.bucket, test.key) != nil; isHeld != test.isHeld || (holds.FindOverlap(test.bucket, test.key) != nil) != test.isHeld {
			t.Errorf("%q in %q is held: %t, expected %t", test.key, test.bucket, isHeld, test.isHeld)
		}
	}
	for _, prefix := range []string{"", "stu", "study-1\x0000"} {
		if holds.FindOverlap("b"+tile.PiecesSuffix, prefix) == nil {
			t.Errorf("the prefix %q of pieces overlaps no hold", prefix)
		}
	}
}

func BenchmarkFindLegalHold(b *testing.B) {
	for _, count := range []int{0, 10_000} {
		var holds *LegalHolds
		all := make([]LegalHold, count)
		for index := range all {
			all[index] = LegalHold{Bucket: "slides", Prefix: fmt.Sprint("study-", index)}
		}
		if count > 0 {
			holds = NewLegalHolds(1, all)
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				holds.Find("slides", "study-52345/slide_files/17/3_4.jpeg")
			}
		})
	}
}
