package transfer

import (
	"crypto/md5"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"stripeseal/client"
)

func exportStore(t *testing.T, store *memoryStore, prefix, directory string) {
	t.Helper()
	failures := map[string]string{}
	_, err := Export(t.Context(), store, Location{Bucket: "bucket", Prefix: prefix}, directory, recordFailures(failures))
	requireNoError(t, err)
	checkFailures(t, failures, nil)
}

func importTree(t *testing.T, directory, prefix string, expectedFailures map[string]string) map[string]client.Tile {
	t.Helper()
	store, failures := newMemoryStore(nil), map[string]string{}
	_, err := Import(t.Context(), store, directory, Location{Bucket: "bucket", Prefix: prefix}, recordFailures(failures))
	requireNoError(t, err)
	checkFailures(t, failures, expectedFailures)
	return store.tiles
}

func checkTiles(t *testing.T, actual, expected map[string]client.Tile) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("tiles are\n%+v, expected\n%+v", actual, expected)
	}
}

func TestExportThenImportGivesTheSameTiles(t *testing.T) {
	attributeChoices := []client.Attributes{{}, {ContentType: "image/jpeg"}, {
		ContentType: "application/json", ContentEncoding: "gzip", ContentDisposition: "attachment; filename=caf\xe9+%41", ContentLanguage: "de",
		CacheControl: "max-age=5", Expires: "0", ChecksumAlgorithm: "CRC32", Checksum: []byte{1, 2, 3, 4},
		Metadata: map[string]string{"stain": "100% HER2\n", "latin\xe9": "\xff", "empty": ""},
	}}
	keys := []string{
		"", "/", "/absolute", "../outside", "a/../../outside", "./a", "a//b", "a/.", "nul\x00", "plain.jpeg", "100%.jpeg", "line\nbreak",
		"z.zarr/", "z.zarr/0/", "z.zarr/0/c", "both", "both-1", "both/", "both/child", "both/deep/child", "z.zarr/0/c/0",
		strings.Repeat("é", 128), strings.Repeat("x", 256) + "/y", manifestName, "a/" + manifestName + "/b", escapedPrefix + "0",
	}
	parent := t.TempDir()
	directory := filepath.Join(parent, "output")
	// Each round exports other attributes over the files of the previous one.
	for round := range attributeChoices {
		store := newMemoryStore(nil)
		for index, key := range keys {
			store.tiles["s/"+key] = client.Tile{Key: "s/" + key, Data: []byte(key), Attributes: attributeChoices[(index+round)%len(attributeChoices)]}
		}
		exportStore(t, store, "s/", directory)
		checkTiles(t, importTree(t, directory, "s/", nil), store.tiles)

		maps.DeleteFunc(store.tiles, func(key string, _ client.Tile) bool { return !strings.HasPrefix(key, "s/z.zarr/") })
		checkTiles(t, importTree(t, filepath.Join(directory, "z.zarr"), "s/z.zarr/", nil), store.tiles)
	}
	if entries, err := os.ReadDir(parent); err != nil || len(entries) != 1 {
		t.Errorf("the parent of the output directory has %v, error %v", entries, err)
	}
}

func TestImportRefusesAFileThatDiffersFromItsRecord(t *testing.T) {
	store, directory := newMemoryStore(nil), t.TempDir()
	digest := md5.Sum([]byte("old"))
	store.tiles["a"] = client.Tile{Key: "a", Data: []byte("old"), Attributes: client.Attributes{ChecksumAlgorithm: "MD5", Checksum: digest[:]}}
	store.tiles["b"] = client.Tile{Key: "b", Data: []byte("old"), Attributes: client.Attributes{ContentLanguage: "de"}}
	exportStore(t, store, "", directory)
	expected := map[string]string{}
	for key := range store.tiles {
		expected[filepath.Join(directory, key)] = "has changed since its export"
		requireNoError(t, os.WriteFile(filepath.Join(directory, key), []byte("new"), 0o644))
	}
	checkTiles(t, importTree(t, directory, "", expected), map[string]client.Tile{})
}

func TestImportVerifiesRecordsWithoutFileMD5(t *testing.T) {
	digest := md5.Sum([]byte("x"))
	const format = `{"version":1,"file":%q,"content_language":"de","checksum_algorithm":"CRC32","checksum":"AQ==","md5":"%x"}`
	directory := createTree(t, map[string]string{
		"intact": "x", "multipart": "x", "damaged": "y", "edited": "y",
		manifestName: fmt.Sprintf(strings.Repeat(format, 4), "intact", digest, "multipart", md5.Sum(digest[:]), "damaged", digest, "edited", ""),
	})
	checkTiles(t, importTree(t, directory, "", map[string]string{filepath.Join(directory, "damaged"): "has changed"}), map[string]client.Tile{
		"intact":    {Key: "intact", Data: []byte("x"), Attributes: client.Attributes{ContentLanguage: "de", ChecksumAlgorithm: "CRC32", Checksum: []byte{1}}},
		"multipart": {Key: "multipart", Data: []byte("x"), Attributes: client.Attributes{ContentLanguage: "de"}},
		"edited":    {Key: "edited", Data: []byte("y"), Attributes: client.Attributes{ContentLanguage: "de"}},
	})
}

func TestImportRefusesFilesThatWouldBecomeOtherTiles(t *testing.T) {
	directory := createTree(t, map[string]string{
		"torn/a": "x", "torn/" + manifestName: `{"version":1,"fi`, "newer/a": "x", "newer/" + manifestName: `{"version":2}`,
		escapedPrefix + "0": "x", "kept": "x",
	})
	tiles := importTree(t, directory, "", map[string]string{
		filepath.Join(directory, "torn/a"): "record 1", filepath.Join(directory, "newer/a"): "version 2",
		filepath.Join(directory, escapedPrefix+"0"): "no key",
	})
	checkTiles(t, tiles, map[string]client.Tile{"kept": {Key: "kept", Data: []byte("x")}})
}

func TestExportDoesNotAppendThroughALinkedManifest(t *testing.T) {
	parent := createTree(t, map[string]string{"outside": "old", "output/a": "old"})
	requireNoError(t, os.Link(filepath.Join(parent, "outside"), filepath.Join(parent, "output", manifestName)))
	failures := map[string]string{}
	_, err := Export(t.Context(), newMemoryStore(map[string]string{"a": "new"}), Location{Bucket: "bucket"}, filepath.Join(parent, "output"), recordFailures(failures))
	requireNoError(t, err)
	checkFailures(t, failures, map[string]string{"a": "link"})
}

func TestImportOfManifestsFromEditors(t *testing.T) {
	record := fmt.Sprintf(`{"version":1,"file":"café","content_language":"fr","file_md5":"%X"}`+"\r\n", md5.Sum([]byte("x")))
	directory := createTree(t, map[string]string{
		"marked/café": "x", "marked/" + manifestName: "\uFEFF" + record,
		"latin/café": "x", "latin/" + manifestName: strings.ReplaceAll(record, "é", "\xe9"),
	})
	checkTiles(t, importTree(t, directory, "", map[string]string{filepath.Join(directory, "latin/café"): "UTF-8"}), map[string]client.Tile{
		"marked/café": {Key: "marked/café", Data: []byte("x"), Attributes: client.Attributes{ContentLanguage: "fr"}},
	})
}

func TestExportReportsAManifestThatImportWouldRefuse(t *testing.T) {
	directory := createTree(t, map[string]string{"intact/17/" + manifestName: "", "torn/17/" + manifestName: `{"version":1,"fi`})
	store, failures := newMemoryStore(map[string]string{"intact/17/a": "x", "torn/17/a": "x"}), map[string]string{}
	_, err := Export(t.Context(), store, Location{Bucket: "bucket"}, directory, recordFailures(failures))
	requireNoError(t, err)
	checkFailures(t, failures, map[string]string{"torn/17/a": "remove it and export again"})
	requireNoError(t, os.Remove(filepath.Join(directory, "torn/17", manifestName)))
	exportStore(t, store, "", directory)
	checkTiles(t, importTree(t, directory, "", nil), store.tiles)
}
