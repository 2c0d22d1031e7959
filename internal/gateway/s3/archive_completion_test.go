package s3

import (
	"archive/tar"
	"context"
	"slices"
	"testing"

	"stripeseal/client"
)

// keyFailingStore fails the upload of failingKey with err, and stores the other tiles.
type keyFailingStore struct {
	*fakeStore
	failingKey string
	err        error
}

func (s keyFailingStore) Upload(ctx context.Context, bucket string, tiles []client.Tile) []client.Result {
	results := make([]client.Result, len(tiles))
	for index, member := range tiles {
		if results[index].Err = s.err; member.Key != s.failingKey {
			results[index].Info, results[index].Err = s.Put(ctx, bucket, member)
		}
	}
	return results
}

func TestTarUploadCompletesNoSlideAfterAFailure(t *testing.T) {
	const inner, outer = "own/S.zarr/labels/_SUCCESS", "own/S.zarr/_SUCCESS"
	body := buildArchive(t, tar.Header{Name: "S.zarr/_SUCCESS"}, tar.Header{Name: "S.zarr/0/0", Size: 1}, tar.Header{Name: "S.zarr/labels/0", Size: 1})
	for _, failure := range []error{client.ErrOverloaded, client.ErrUnknownOutcome} {
		for failingKey, expected := range map[string][]string{
			"own/S.zarr/0/0": nil, "own/S.zarr/labels/0": nil, inner: nil, outer: {inner}, "": {inner, outer},
		} {
			store, outcome := keyFailingStore{newFakeStore(), failingKey, failure}, "500 InternalError"
			if failingKey == "" {
				outcome = "200"
			}
			startGateway(t, Config{Client: store, Maps: store}).checkRequest(outcome, scopedKey, "PUT", "/tiles/own/?extract=tar&complete=true", body)
			markers := slices.DeleteFunc([]string{inner, outer}, func(key string) bool {
				_, err := store.Head(t.Context(), testBucket, key)
				return err != nil
			})
			if !slices.Equal(markers, expected) {
				t.Errorf("after %v for %q, the markers are %q, expected %q", failure, failingKey, markers, expected)
			}
		}
	}
}

func TestTarUploadStoresTheMarkerOfANumberedDirectoryLast(t *testing.T) {
	const marker = "own/0017/_SUCCESS"
	body := buildArchive(t, tar.Header{Name: "0017/_SUCCESS"}, tar.Header{Name: "0017/a.dcm", Size: 1})
	for failingKey, outcome := range map[string]string{"own/0017/a.dcm": "503 SlowDown", "": "200"} {
		store := keyFailingStore{newFakeStore(), failingKey, client.ErrOverloaded}
		startGateway(t, Config{Client: store, Maps: store}).checkRequest(outcome, scopedKey, "PUT", "/tiles/own/?extract=tar&complete=true", body)
		if _, err := store.Head(t.Context(), testBucket, marker); (err == nil) != (failingKey == "") {
			t.Errorf("with the failing key %q, the head of the marker returned %v", failingKey, err)
		}
		if _, err := store.Head(t.Context(), testBucket, "own/_SUCCESS"); err == nil {
			t.Error("the upload has completed the parent of its slide")
		}
	}
}
