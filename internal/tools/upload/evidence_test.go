package upload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"stripeseal/internal/base/tile"
)

// listCompletions returns the directories that an upload to an empty bucket would complete, and its first error.
func listCompletions(config Config) (names []string, firstError error) {
	root := source{path: config.Directory, name: "p/", isRoot: true, markerPattern: cmp.Or(config.Marker, tile.CompletionMarker)}
	var unfinished unfinishedSet
	root.visitSlides(func(source) bool { return false }, func(found *slide) bool {
		if unfinished.withholdMarker(found); len(found.files) > 0 {
			found.setError(config.checkFinished(found))
		}
		for _, member := range found.listTiles() {
			if member.isLarge() {
				found.setError(member.visitParts(context.Background(), make(chan struct{}, 1), func(context.Context, int, []byte, []byte) error { return nil }))
			} else {
				member.readContent()
			}
		}
		found.planMarkers()
		for _, directory := range selectDirectories(found.directories) {
			names = append(names, directory.name)
		}
		unfinished.addFailures([]*slide{found})
		firstError = cmp.Or(firstError, found.getError())
		return true
	})
	return names, firstError
}

func createDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	writeFiles(t, directory, files)
	return directory
}

func requireCompletions(t *testing.T, config Config, expected string) {
	t.Helper()
	if names, err := listCompletions(config); strings.Join(names, " ") != expected {
		t.Errorf("%+v completes %q with the error %v, expected %q", config, names, err, expected)
	}
}

func TestWholeSlidesNeedNoFlag(t *testing.T) {
	for hasEvidence, slides := range map[bool]map[string]map[string]string{true: newDescribedSlides(), false: newIndexedSlides()} {
		for name, files := range slides {
			directory := createDirectory(t, files)
			for _, watches := range []bool{false, true} {
				if names, err := listCompletions(Config{Directory: directory, Watches: watches}); (len(names) > 0 && err == nil) != (hasEvidence || !watches) {
					t.Errorf("%s with Watches = %t completes %q, and has the error %v", name, watches, names, err)
				}
			}
			writeFiles(t, directory, map[string]string{"DONE": ""})
			if names, err := listCompletions(Config{Directory: directory, Watches: true, Marker: "DONE"}); len(names) == 0 || err != nil {
				t.Errorf("%s with a marker around it completes %q, and has the error %v", name, names, err)
			}
		}
	}
}

func TestNoTruncatedFileIsCompleted(t *testing.T) {
	slides := newDescribedSlides()
	maps.Copy(slides, newIndexedSlides())
	slides["series"] = map[string]string{"1.dcm": wholeDICOM, "a.svs": wholeTIFF, "label.jpg": thumbnailJPEG}
	for name, files := range slides {
		directory := createDirectory(t, files)
		for key, content := range files {
			for size := range len(content) {
				writeFiles(t, directory, map[string]string{key: content[:size]})
				if names, err := listCompletions(Config{Directory: directory, IsSparse: true, IsRenamed: true}); len(names) > 0 || err == nil {
					t.Fatalf("%s with %d of the %d bytes of %s completes %q, and has the error %v", name, size, len(content), key, names, err)
				}
			}
			writeFiles(t, directory, map[string]string{key: content})
		}
	}
}

func TestNoInterruptedCopyIsCompleted(t *testing.T) {
	slides := newDescribedSlides()
	maps.Copy(slides, newIndexedSlides())
	for name, files := range slides {
		for seed := range uint64(8) {
			keys, directory := slices.Sorted(maps.Keys(files)), t.TempDir()
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(keys)*min(int(seed), 1), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
			for index, key := range keys[:len(keys)-1] {
				writeFiles(t, directory, map[string]string{key: files[key]})
				// Some subsets of these are valid slides: a plain group, a store without OME/, and a series without its index.
				mayBeValid := name == "OME-Zarr version 2" || name == "bioformats2raw" || name == "DICOMDIR" && !slices.Contains(keys[:index+1], name)
				for _, watches := range []bool{false, true} {
					if names, _ := listCompletions(Config{Directory: directory, Watches: watches}); len(names) > 0 && (watches || !mayBeValid) {
						t.Fatalf("%s with only %q and Watches = %t completes %q", name, keys[:index+1], watches, names)
					}
				}
			}
		}
	}
}

func TestLargeChunkIsChecked(t *testing.T) {
	files := newVersion2ArrayFiles("S.zarr/", fmt.Sprintf(`"dtype": "|S%d"`, minPartSize/16+1), strings.Repeat("a", minPartSize+16))
	config := Config{Directory: createDirectory(t, files), Watches: true}
	requireCompletions(t, config, "p/S.zarr/")
	requireNoError(t, os.Truncate(filepath.Join(config.Directory, "S.zarr/1"), minPartSize))
	requireCompletions(t, config, "")
}

func TestSparseWaivesOnlyAbsentTiles(t *testing.T) {
	for absent, expected := range map[string]string{
		"S_files/1/1_0.jpeg": "p/S_files/", "S.dzi": "p/S_files/", "S_files": "",
		"S.zarr/s0/c": "p/S.zarr/s0/ p/S.zarr/", "S.zarr/zarr.json": "", "S.zarr/s0/zarr.json": "", "S.zarr/s0": "",
	} {
		files := newDeepZoomFiles()
		if strings.HasPrefix(absent, "S.zarr") {
			files = newDescribedSlides()["OME-Zarr"]
		}
		directory := createDirectory(t, files)
		requireNoError(t, os.RemoveAll(filepath.Join(directory, absent)))
		requireCompletions(t, Config{Directory: directory, IsSparse: true}, expected)
		requireCompletions(t, Config{Directory: directory, IsSparse: true, Watches: true}, "")
		writeFiles(t, directory, map[string]string{"DONE": ""})
		requireCompletions(t, Config{Directory: directory, IsSparse: true, Watches: true, Marker: "DONE"}, expected)
		requireCompletions(t, Config{Directory: directory, Watches: true, Marker: "DONE"}, "")
	}
}

func TestUnknownCodecNeedsAMarker(t *testing.T) {
	directory := createDirectory(t, newArrayFiles("S.zarr/", `"uint8"`, `"numcodecs.pcodec"`, "a"))
	requireCompletions(t, Config{Directory: directory}, "")
	requireCompletions(t, Config{Directory: directory, IsRenamed: true}, "p/S.zarr/")
	writeFiles(t, directory, map[string]string{"S.zarr/_SUCCESS": ""})
	requireCompletions(t, Config{Directory: directory}, "p/S.zarr/")
}

func TestMarkerHasNoFallback(t *testing.T) {
	directory := createDirectory(t, newDeepZoomFiles())
	for _, watches := range []bool{false, true} {
		requireCompletions(t, Config{Directory: directory, Watches: watches, Marker: "DONE"}, "")
	}
	writeFiles(t, directory, map[string]string{"S_files/DONE": ""})
	config := Config{Directory: directory, Watches: true, Marker: "DONE"}
	requireCompletions(t, config, "p/S_files/")
	requireNoError(t, os.Chtimes(filepath.Join(directory, "S_files/DONE"), time.Unix(1, 0), time.Unix(1, 0)))
	requireCompletions(t, config, "")
	requireCompletions(t, Config{Directory: directory, Watches: true}, "p/S_files/")
}

func TestTemporaryFileIsUnfinished(t *testing.T) {
	for _, name := range []string{"2.dcm.partial", ".2.dcm.Ab12cD", "2.dcm.0aB1c2D3", "level.tmp/2.dcm"} {
		directory := createDirectory(t, map[string]string{"case/1.2.840.12345678": "1", "case/1.dcm": "1"})
		requireCompletions(t, Config{Directory: directory}, "p/case/")
		writeFiles(t, directory, map[string]string{"case/" + name: "2"})
		writeFiles(t, directory, map[string]string{"case/_SUCCESS": ""})
		for _, config := range []Config{{}, {Watches: true}, {Watches: true, IsRenamed: true, IsSparse: true}} {
			config.Directory = directory
			requireCompletions(t, config, "")
		}
	}
}

func TestMarkerThatACopyBringsFirst(t *testing.T) {
	config, scannedAt := Config{Directory: t.TempDir(), Watches: true}, time.Unix(1_000_000, 0)
	// copyFile repeats the copy until the file system's clock has passed after.
	copyFile := func(name string, after time.Time) time.Time {
		for path := filepath.Join(config.Directory, name); ; {
			writeFiles(t, config.Directory, map[string]string{name: "1"})
			requireNoError(t, os.Chtimes(path, scannedAt, scannedAt))
			info, err := os.Stat(path)
			requireNoError(t, err)
			if arrivedAt := time.Unix(0, getArrivalTime(info)); arrivedAt.After(after) {
				return arrivedAt
			}
		}
	}
	synctest.Test(t, func(t *testing.T) { // Its clock starts before that of the file system.
		requireAfterChange := func(directoryTime time.Time, expected string) {
			t.Helper()
			requireNoError(t, os.Chtimes(filepath.Join(config.Directory, "case"), directoryTime, directoryTime))
			requireCompletions(t, config, expected)
		}
		markedAt := copyFile("case/_SUCCESS", scannedAt)
		requireAfterChange(markedAt, "")
		arrivedAt := copyFile("case/1.dcm", markedAt)
		requireAfterChange(arrivedAt, "")
		requireAfterChange(scannedAt, "p/case/")
		time.Sleep(time.Until(arrivedAt.Add(maxCopyPause)))
		requireAfterChange(arrivedAt, "p/case/")
		// An interrupted copy has removed its temporary file.
		requireAfterChange(arrivedAt.Add(time.Second), "")
		requireAfterChange(copyFile("case/_SUCCESS", arrivedAt).Add(time.Second), "")
	})
}

func TestSystemFileIsNoRemoval(t *testing.T) {
	for _, name := range []string{".DS_Store", "Thumbs.db", "@eaDir/thumbnail"} {
		config := Config{Directory: writeNamedFiles(t, "case/pixels case/_SUCCESS"), Marker: tile.CompletionMarker}
		directory, pause := filepath.Join(config.Directory, "case"), 3*time.Duration(maxTimeDifference)
		for _, copied := range []string{"pixels", "_SUCCESS"} {
			requireNoError(t, os.Chtimes(filepath.Join(directory, copied), time.Unix(1, 0), time.Unix(1, 0)))
		}
		time.Sleep(pause)
		writeFiles(t, directory, map[string]string{name: "created"})
		path := filepath.Join(directory, strings.TrimSuffix(name, "/thumbnail"))
		info, err := os.Lstat(path)
		requireNoError(t, err)
		createdAt := getCreationTime(path, info)
		addedAt := time.Unix(0, cmp.Or(max(createdAt, 0), getArrivalTime(info)))
		requireNoError(t, os.Chtimes(directory, addedAt, addedAt))
		requireCompletions(t, config, "p/case/")

		time.Sleep(2 * pause)
		requireNoError(t, os.Chtimes(path, time.Now(), time.Now()))
		requireCompletions(t, config, "p/case/")
		if createdAt > 0 { // A write to the system file does not hide an earlier removal.
			requireNoError(t, os.Chtimes(directory, addedAt.Add(pause), addedAt.Add(pause)))
			requireCompletions(t, config, "")
		}
	}
}

func TestDirectoryFollowsItsSubdirectories(t *testing.T) {
	config := Config{Directory: createDirectory(t, map[string]string{"case/index.xml": "1", "case/a/b/pixels": "2", "case/d/pixels": "3"}), Watches: true}
	writeFiles(t, config.Directory, map[string]string{"case/_SUCCESS": ""})
	requireCompletions(t, config, "p/case/a/b/ p/case/d/ p/case/")
	writeFiles(t, config.Directory, map[string]string{"case/d/_SUCCESS": ""})
	requireCompletions(t, config, "p/case/d/")
	requireNoError(t, os.Symlink("pixels", filepath.Join(config.Directory, "case/a/b/link")))
	requireCompletions(t, Config{Directory: config.Directory}, "p/case/d/")
}

func TestImageJStackNeedsAllItsImages(t *testing.T) {
	for cutSize, expected := range map[int]bool{0: true, 3: false, 60: true, 61: false} {
		if isWhole := isWholeTIFF(newSection([]byte(imageJStack[:len(imageJStack)-cutSize]))); isWhole != expected {
			t.Errorf("without its last %d bytes, the stack is whole: %t, expected %t", cutSize, isWhole, expected)
		}
	}
}

func TestDownloadOfTheAWSCLIIsTemporary(t *testing.T) {
	for name, expected := range map[string]bool{
		"S.czi.4427641B": true, "S.ome.tf8.12345678": true, "1.dcm.0123abcd": true, "IM0001.Be1B91C7": true,
		"1.2.840.10008.20260101": false, "tile.0123abcd": false, "S.czi": false,
	} {
		if isTemporaryName(name) != expected {
			t.Errorf("the name %q is temporary: %t, expected %t", name, !expected, expected)
		}
	}
}

func TestTruncationIsRecognizedUnderEachExtension(t *testing.T) {
	for name, content := range map[string]string{"IM1.2AB6F6D6": wholeDICOM, "S.ome.tf2": wholeTIFF, "S.ome.TF8": wholeTIFF, "S.jpe": wholeJPEG, "S.j2c": "\xff\x4f\xff\x51pixels\xff\xd9"} {
		requireCompletions(t, Config{Directory: createDirectory(t, map[string]string{"case/" + name: content})}, "p/case/")
		requireCompletions(t, Config{Directory: createDirectory(t, map[string]string{"case/" + name: content[:len(content)-1]})}, "")
	}
}

// Every width divides evenly, so only the other region of half a pixel shows how the writer rounds.
func TestIIIFNeedsAllThinRegionsIfItHasOne(t *testing.T) {
	files := map[string]string{"S/info.json": `{"protocol": "http://iiif.io/api/image", "width": 8, "height": 5, "tiles": [{"width": 2, "scaleFactors": [2]}]}`}
	for index, region := range []string{"0,0,4,4", "4,0,4,4", "4,4,4,1", "0,4,4,1"} {
		files["S/"+region+"/2,/0/default.jpg"] = wholeJPEG
		if names, err := listCompletions(Config{Directory: createDirectory(t, files)}); (len(names) > 0) != (index%2 == 1) {
			t.Errorf("with %d regions, the upload completes %q with the error %v", index+1, names, err)
		}
	}
}
