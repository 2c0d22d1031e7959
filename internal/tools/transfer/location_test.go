package transfer

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/base/tile"
	"stripeseal/internal/tools/progress"
)

// keysOfName has every kind of key that the name "a/S1" selects, in byte order.
var keysOfName = []string{"a/S1", "a/S1.dzi", "a/S1/notes", "a/S1_files/0/0_0", "a/S1_files/1/0_0"}

func (r *importTrial) putObjects(keys ...string) {
	for _, key := range keys {
		r.putObject(key, sourceObject{content: []byte(key)})
	}
}

func (r *importTrial) requireKeys(expected ...string) {
	r.Helper()
	page, err := r.store.List(r.Context(), r.job.Destination.Bucket, client.ListOptions{})
	var keys []string
	for _, info := range page.Tiles {
		keys = append(keys, info.Key)
	}
	if err != nil || !slices.Equal(keys, expected) {
		r.Fatalf("the destination has %q with the error %v, expected %q", keys, err, expected)
	}
}

func testImportByName(r *importTrial) {
	r.putObjects(keysOfName...)
	r.putObjects("a/S10.dzi", "a/S1.dzi.old", "a/S1_files2/0")
	r.job.SourceLocation.Prefix = "a/S1"
	r.requireError("end the destination with a name")
	r.job.Destination.Prefix, r.job.Deletes = "T", true
	r.requireSummary(progress.Summary{CopiedCount: 5})
	r.requireKeys("T", "T.dzi", "T/notes", "T_files/0/0_0", "T_files/1/0_0")

	_, err := r.store.Put(r.Context(), r.job.Destination.Bucket, client.Tile{Key: "T2.dzi"})
	requireNoError(r.T, err)
	r.runLocked(func() { delete(r.objects, "a/S1"); delete(r.objects, "a/S1_files/1/0_0") })
	r.requireSummary(progress.Summary{CurrentCount: 3, DeletedCount: 2})
	r.requireKeys("T.dzi", "T/notes", "T2.dzi", "T_files/0/0_0")

	// A source without any sibling is no reason to delete a slide.
	r.runLocked(func() { delete(r.objects, "a/S1.dzi"); delete(r.objects, "a/S1_files/0/0_0") })
	r.requireSummary(progress.Summary{CurrentCount: 1})

	r.job.SourceLocation.Prefix, r.job.Destination.Prefix = "a/S10.dzi", "U.dzi"
	r.requireSummary(progress.Summary{CopiedCount: 1})
	r.requireKeys("T.dzi", "T/notes", "T2.dzi", "T_files/0/0_0", "U.dzi")
}

func testPartitionsOfAName(r *importTrial) {
	r.putObjects(keysOfName...)
	r.job.SourceLocation.Prefix, r.job.Destination.Prefix = "a/S1", "a/S1"
	for index := range 3 {
		r.job.Partition = Partition{Index: index, Count: 3, Depth: 1}
		if summary, err := r.runImport(); err != nil || summary.CopiedCount != summary.FoundCount {
			r.Fatalf("partition %d has the summary %+v and the error %v, expected only new tiles", index, summary, err)
		}
	}
	r.requireKeys(keysOfName...)
}

func testDeniedSiblings(r *importTrial) {
	r.putObjects(keysOfName...)
	r.job.SourceLocation.Prefix, r.job.Destination.Prefix = "a/S1", "a/S1"
	limitCredential := func(scope tile.Scope) {
		r.setIntercept(func(writer http.ResponseWriter, request *http.Request, key string) bool {
			isAllowed := scope.Contains(key) || scope.ContainsPrefix(request.URL.Query().Get("prefix"))
			return !isAllowed && writeS3Error(writer, http.StatusForbidden, "AccessDenied")
		})
	}
	limitCredential("a/S1/")
	r.requireSummary(progress.Summary{CopiedCount: 1})
	limitCredential("a/S1")
	r.requireSummary(progress.Summary{CopiedCount: 4, CurrentCount: 1})
	r.requireKeys(keysOfName...)
}

func TestExportByNameOmitsNoSibling(t *testing.T) {
	store := newMemoryStore(map[string]string{"a/S1.dzi": "1", "a/S1/notes": "2",
		"a/S1_files/0/0_0": "3", "a/S10/x": "4"})
	store.tiles["a/S1.dzi"] = client.Tile{Attributes: client.Attributes{ContentType: "application/xml"}}
	source, directory := Location{"bucket", "a/S1"}, t.TempDir()
	if _, err := ResolveExportSource(t.Context(), store, source); err == nil || !strings.Contains(err.Error(), "a/S1.dzi") {
		t.Errorf("the error is %v, expected one that names the sibling", err)
	}
	_, err := Export(t.Context(), store, source, directory, recordFailures(nil))
	requireNoError(t, err)
	checkTree(t, directory, map[string]string{"S1.dzi": "", "S1/notes": "2", "S1_files/0/0_0": "3"})
}

func TestLocationsOverlapOnlyByWholeNames(t *testing.T) {
	name := Location{"bucket", "S1"}
	for prefix, expected := range map[string]bool{"": true, "S1/a": true, "S1_files": true, "S1.dzi": true, "S10": false} {
		if other := (Location{"bucket", prefix}); name.overlaps(other) != expected || other.overlaps(name) != expected {
			t.Errorf("the overlap of %q and %q is not %v", name.Prefix, prefix, expected)
		}
	}
}
