package localcluster

import "testing"

func TestSmallChunkSizeIsRaisedOnlyForANewCluster(t *testing.T) {
	requested := Options{ChunkSize: 16 << 10}
	created := requested
	if created.applyDefaults(); created.ChunkSize != 64<<10 {
		t.Fatalf("a new cluster has chunks of %d bytes, expected 64 KiB", created.ChunkSize)
	}
	for _, remembered := range []Options{created, requested} {
		if err := requested.checkConflicts(remembered); err != nil {
			t.Errorf("a cluster with chunks of %d bytes does not start again: %v", remembered.ChunkSize, err)
		}
	}
	if requested.checkConflicts(Options{ChunkSize: 128 << 10}) == nil {
		t.Error("another chunk size is no conflict")
	}
}
