package control

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/transport/protocol"
)

// bucketPage is the record of the buckets of one clustermap.GetBucketPage. A map from feature level 1 has all
// buckets in the accessRecord, and the first change of one moves them.
type bucketPage struct {
	Index   int    `json:"index"`
	Version uint64 `json:"version"`
	// Size is the length of the encoded Buckets.
	Size    int                          `json:"size"`
	Buckets map[string]clustermap.Bucket `json:"buckets"`
	// LegalHolds is of any buckets. See legal_holds.go.
	LegalHolds holdPage `json:"legal_holds,omitzero"`
}

// planBucketRecords sets each bucket of changed, or deletes it if it is nil.
func planBucketRecords(current *state, changed map[string]*clustermap.Bucket) (*delta, error) {
	setBucket := func(buckets map[string]clustermap.Bucket, name string) {
		delete(buckets, name)
		if changed[name] != nil {
			buckets[name] = *changed[name]
		}
	}
	access := current.access
	pages := map[int]map[string]clustermap.Bucket{}
	copyPage := func(name string) map[string]clustermap.Bucket {
		index := clustermap.GetBucketPage(name)
		if pages[index] == nil {
			pages[index] = cloneMap(current.getBucketPage(index).Buckets)
		}
		return pages[index]
	}
	changes := current.newDelta()
	if len(access.Buckets) > 0 {
		for name, bucket := range access.Buckets {
			copyPage(name)[name] = bucket
		}
		access.Buckets = map[string]clustermap.Bucket{}
		changes.setAccess(access)
	}
	for name := range changed {
		setBucket(copyPage(name), name)
	}
	growth, size := 0, 0
	for _, index := range slices.Sorted(maps.Keys(pages)) {
		encoded, err := json.Marshal(pages[index])
		if err != nil {
			return nil, newInvalidError("encode buckets: %v", err)
		}
		page := bucketPage{Index: index, Version: changes.Version, Size: len(encoded), Buckets: pages[index], LegalHolds: current.getBucketPage(index).LegalHolds}
		changes.BucketPages = append(changes.BucketPages, page)
		growth += len(encoded) - current.getBucketPage(index).Size
	}
	for index := range current.bucketPages {
		size += current.bucketPages[index].Size
	}
	if growth > 0 && size+growth > maxAccessSize && changes.Access == nil {
		return nil, newInvalidError("buckets would take %d bytes, above the limit of %d", size+growth, maxAccessSize)
	}
	return changes, nil
}

// getBucketPage returns the zero record for a page that has never had a bucket.
func (s *state) getBucketPage(index int) bucketPage {
	if s.bucketPages == nil {
		return bucketPage{}
	}
	return s.bucketPages[index]
}

// listBucketPages returns the pages that changed after version from.
func (s *state) listBucketPages(from uint64) (pages []bucketPage) {
	for _, page := range s.bucketPages {
		if page.Version > from {
			pages = append(pages, page)
		}
	}
	return pages
}

// mergeAccess applies the credentials and buckets of changes.
func (s *state) mergeAccess(changes *delta) error {
	if err := s.mergeBucketPages(changes.BucketPages); err != nil || changes.Access == nil {
		return err
	}
	s.access = *changes.Access
	s.Buckets, s.Credentials = cloneMap(s.access.Buckets), s.access.Credentials
	for _, page := range s.bucketPages {
		maps.Copy(s.Buckets, page.Buckets)
	}
	return nil
}

func (s *state) mergeBucketPages(changed []bucketPage) error {
	if len(changed) == 0 {
		return nil
	}
	pages := make([]bucketPage, clustermap.BucketPageCount)
	copy(pages, s.bucketPages)
	s.bucketPages, s.Buckets = pages, cloneMap(s.Buckets)
	for _, page := range changed {
		if page.Index < 0 || page.Index >= len(pages) {
			return fmt.Errorf("delta has bucket page %d, but the map has %d pages", page.Index, len(pages))
		}
		for name := range pages[page.Index].Buckets {
			delete(s.Buckets, name)
		}
		maps.Copy(s.Buckets, page.Buckets)
		pages[page.Index] = page
	}
	s.indexLegalHolds()
	return nil
}

// setAllBucketPages gives d every page of source, even the empty ones, so that it replaces those of any state.
func (d *delta) setAllBucketPages(source *state) {
	for index := range clustermap.BucketPageCount {
		page := source.getBucketPage(index)
		page.Index, page.Version = index, d.Version
		// Leaders may enforce later holds that a forced recovery has lost.
		if index == 0 {
			page.LegalHolds.Version = d.Version
		}
		d.BucketPages = append(d.BucketPages, page)
	}
}

// describeMap returns the response to request, whose known version is not current.
func (s *state) describeMap(request protocol.GetMapRequest) protocol.MapResponse {
	public := s.Map
	public.Credentials, public.LegalHolds = nil, nil
	response := protocol.MapResponse{Map: &public}
	if request.AcceptsBucketPages && request.KnownVersion >= s.access.Version {
		public.Buckets, response.HasBucketPages = map[string]clustermap.Bucket{}, true
		for _, page := range s.listBucketPages(request.KnownVersion) {
			response.BucketPages = append(response.BucketPages, page.Index)
			maps.Copy(public.Buckets, page.Buckets)
		}
	}
	return response
}

// selectBucket returns those of buckets that have the given name.
func selectBucket(buckets map[string]clustermap.Bucket, name string) map[string]clustermap.Bucket {
	selected := map[string]clustermap.Bucket{}
	if bucket, exists := buckets[name]; exists {
		selected[name] = bucket
	}
	return selected
}
