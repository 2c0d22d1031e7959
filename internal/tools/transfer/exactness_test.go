package transfer

import (
	"crypto/rand"
	"errors"
	"mime"
	"testing"

	"stripeseal/client"
	"stripeseal/internal/tools/sourcefile"
)

func TestImportSkipsTheTemporaryFileOfAKilledExport(t *testing.T) {
	store, directory := newMemoryStore(nil), createTree(t, map[string]string{"a": "whole", sourcefile.ReservedPrefix + rand.Text(): "wh"})
	summary, err := Import(t.Context(), store, directory, Location{Bucket: "bucket"}, recordFailures(nil))
	if err != nil || len(store.tiles) != 1 {
		t.Errorf("the summary is %+v with the error %v, expected one tile", summary, err)
	}
}

func TestContentTypeDoesNotDependOnTheMachine(t *testing.T) {
	source, restored, directory := newMemoryStore(map[string]string{"a.untyped": ""}), newMemoryStore(nil), t.TempDir()
	source.tiles["a.typed"] = client.Tile{Attributes: client.Attributes{ContentType: "application/first"}}
	requireNoError(t, mime.AddExtensionType(".typed", "application/first"))
	_, err := Export(t.Context(), source, Location{Bucket: "bucket"}, directory, recordFailures(nil))
	requireNoError(t, err, mime.AddExtensionType(".typed", "application/second"), mime.AddExtensionType(".untyped", "application/second"))
	_, err = Import(t.Context(), restored, directory, Location{Bucket: "bucket"}, recordFailures(nil))
	requireNoError(t, err)
	for key, expected := range source.tiles {
		if contentType := restored.tiles[key].Attributes.ContentType; contentType != expected.Attributes.ContentType {
			t.Errorf("%q has the content type %q, expected %q", key, contentType, expected.Attributes.ContentType)
		}
	}
}

func TestImportDoesNotRepeatAnUnknownOutcome(t *testing.T) {
	store := newMemoryStore(nil)
	store.uploadErrors = []error{client.ErrUnknownOutcome}
	_, err := Import(t.Context(), store, createTree(t, map[string]string{"a": "1"}), Location{Bucket: "bucket"}, recordFailures(nil))
	if !errors.Is(err, client.ErrUnknownOutcome) || len(store.uploads) != 1 {
		t.Errorf("the error is %v after %d uploads, expected an unknown outcome after 1", err, len(store.uploads))
	}
}
