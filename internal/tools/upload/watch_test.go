package upload

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestWatchContinuesBesideAFailingSlide(t *testing.T) {
	t.Parallel()
	gateway, later := startFakeGateway(t), createDirectory(t, map[string]string{"1.dcm": "1"})
	config := Config{Directory: createDirectory(t, map[string]string{"failing/1.dcm": "1"}), Watches: true, IsRenamed: true, HistoryDirectory: t.TempDir()}
	addLaterSlide := sync.OnceValue(func() error { return os.Rename(later, filepath.Join(config.Directory, "later")) })
	gateway.intercept = func(writer http.ResponseWriter, request *http.Request) bool {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte("failing")) {
			return false
		} else if err := addLaterSlide(); err != nil {
			t.Error(err)
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
		return true
	}
	gateway.runUpload(t, config, `completed "later/"`)
	gateway.requireKeys(t, "later/1.dcm later/_SUCCESS")
}

func TestWatchUploadsFileWithItsOwnMarker(t *testing.T) {
	t.Parallel()
	gateway := startFakeGateway(t)
	config := Config{Directory: writeNamedFiles(t, "S.svs T.svs case/1.dcm"), Prefix: "p", Marker: "*.done", Watches: true, HistoryDirectory: t.TempDir()}
	writeFiles(t, config.Directory, map[string]string{"S.svs.done": "", "case.done": ""})
	gateway.runUpload(t, config, "completed")
	gateway.requireKeys(t, "p/S.svs p/S.svs.done p/case.done p/case/1.dcm p/case/_SUCCESS")
}

func TestWatchDoesNotUploadADeletedSlideAgain(t *testing.T) {
	t.Parallel()
	gateway := startFakeGateway(t)
	config := Config{Directory: writeNamedFiles(t, "case/1.dcm case/2.dcm shared/a.svs"), Watches: true, IsRenamed: true, HistoryDirectory: t.TempDir()}
	gateway.runUpload(t, config, `completed "shared/"`)
	gateway.deletePrefix("")
	writeFiles(t, config.Directory, map[string]string{"case/notes.txt": "added", "shared/b.svs": "added"})
	gateway.runUpload(t, config, `"shared/" gets no marker`)
	gateway.requireKeys(t, "shared/b.svs")

	writeFiles(t, config.Directory, map[string]string{"case/2.dcm": "another scan"})
	gateway.runUpload(t, config, `skipped "case/"`)
	gateway.requireKeys(t, "shared/b.svs")

	writeFiles(t, config.Directory, map[string]string{"case/1.dcm": "another scan"})
	gateway.runUpload(t, config, `completed "case/"`)
	gateway.requireKeys(t, "case/1.dcm case/2.dcm case/_SUCCESS case/notes.txt shared/b.svs")
}

func TestWatchDoesNotUploadASlideThatIsDeletedDuringItsVerification(t *testing.T) {
	t.Parallel()
	gateway := startFakeGateway(t)
	config := Config{Directory: writeNamedFiles(t, "case/1.dcm case/2.dcm"), Watches: true, IsRenamed: true, HistoryDirectory: t.TempDir()}
	gateway.runUpload(t, config, `completed "case/"`)
	// The read of the states follows the first comparison.
	deleteSlide := sync.OnceFunc(func() { gateway.deletePrefix("") })
	gateway.intercept = func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Has("slide-states") {
			deleteSlide()
		}
		return false
	}
	gateway.runUpload(t, config, `ed "case/"`) // It is either skipped or completed.
	gateway.requireKeys(t, "")
}

func TestWatchUploadsADeletedSlideOnlyAfterAllPixelsAreReplaced(t *testing.T) {
	t.Parallel()
	for name, isRewritten := range map[string]func(key string) bool{
		"descriptor": func(key string) bool { return key == "S.dzi" },
		"one tile":   func(key string) bool { return key == "S_files/0/0_0.jpeg" },
		"all times":  func(string) bool { return true },
		"all tiles":  func(key string) bool { return key != "S.dzi" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway, files := startFakeGateway(t), newDeepZoomFiles()
			config := Config{Directory: createDirectory(t, files), Watches: true, HistoryDirectory: t.TempDir()}
			gateway.runUpload(t, config, `completed "S_files/"`)
			gateway.deletePrefix("")
			for key := range files {
				if isRewritten(key) && name == "all tiles" {
					writeFiles(t, config.Directory, map[string]string{key: strings.Replace(files[key], "\xff\xd9", "\x00\xff\xd9", 1)})
				} else if isRewritten(key) {
					requireNoError(t, os.Chtimes(filepath.Join(config.Directory, key), time.Time{}, time.Unix(1, 0)))
				}
			}
			gateway.runUpload(t, config, `ed "S_files/"`) // It is either skipped or completed.
			if name == "all tiles" {
				gateway.requireKeys(t, "S.dzi S_files/0/0_0.jpeg S_files/1/0_0.jpeg S_files/1/1_0.jpeg S_files/_SUCCESS")
			} else {
				gateway.requireKeys(t, "")
			}
		})
	}
}

func TestWatchTellsATouchFromANewScanOfEqualSize(t *testing.T) {
	t.Parallel()
	gateway, blank := startFakeGateway(t), "0"
	files := map[string]string{"case/1.bin": "first scan", "case/2.bin": blank, "shared/a.ndpi": "first scan", "shared/b.ndpi": "first scan"}
	config := Config{Directory: createDirectory(t, files), Watches: true, IsRenamed: true, HistoryDirectory: t.TempDir()}
	gateway.runUpload(t, config, `completed "shared/"`)
	gateway.deletePrefix("")
	files["case/1.bin"], files["shared/b.ndpi"] = "other scan", "other scan"
	writeFiles(t, config.Directory, files)
	gateway.runUpload(t, config, `completed "case/"`)
	gateway.requireKeys(t, "case/1.bin case/2.bin case/_SUCCESS shared/b.ndpi")
}

// The first upload of the new scan sends its tiles, and fails at its descriptor, which equals the old one.
func TestWatchFinishesAnInterruptedNewScan(t *testing.T) {
	t.Parallel()
	gateway, files := startFakeGateway(t), newDeepZoomFiles()
	config := Config{Directory: createDirectory(t, files), Watches: true, HistoryDirectory: t.TempDir()}
	gateway.runUpload(t, config, `completed "S_files/"`)
	gateway.deletePrefix("")
	for key := range files {
		files[key] = strings.Replace(files[key], "\xff\xd9", "\x00\xff\xd9", 1)
	}
	writeFiles(t, config.Directory, files)
	var isResumed atomic.Bool
	gateway.intercept = func(writer http.ResponseWriter, request *http.Request) bool {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); isResumed.Load() || !bytes.Contains(body, []byte("<Image")) {
			return false
		}
		writer.WriteHeader(http.StatusBadRequest)
		return true
	}
	gateway.runUpload(t, config, "will be repeated")
	isResumed.Store(true)
	gateway.runUpload(t, config, `ed "S_files/"`) // It is either skipped or completed.
	gateway.requireKeys(t, "S.dzi S_files/0/0_0.jpeg S_files/1/0_0.jpeg S_files/1/1_0.jpeg S_files/_SUCCESS")
}

// A pyramid makes each file beside it a slide of its own.
func TestWatchRemembersADeletedFileWhoseNeighborsChange(t *testing.T) {
	t.Parallel()
	gateway := startFakeGateway(t)
	config := Config{Directory: writeNamedFiles(t, "a.ndpi"), Prefix: "p", Watches: true, IsRenamed: true, HistoryDirectory: t.TempDir()}
	gateway.runUpload(t, config, "completed")
	gateway.deletePrefix("p/")
	away, path := filepath.Join(t.TempDir(), "a.ndpi"), filepath.Join(config.Directory, "a.ndpi")
	requireNoError(t, os.Rename(path, away))
	writeFiles(t, config.Directory, map[string]string{"b.ndpi": "b"})
	gateway.runUpload(t, config, "completed")
	requireNoError(t, os.Rename(away, path))
	writeFiles(t, config.Directory, newDeepZoomFiles())
	gateway.runUpload(t, config, `completed "p/S_files/"`)
	gateway.requireKeys(t, "p/S.dzi p/S_files/0/0_0.jpeg p/S_files/1/0_0.jpeg p/S_files/1/1_0.jpeg p/S_files/_SUCCESS p/_SUCCESS p/b.ndpi")
}

func TestHistoryForgetsOnlyFilesThatHaveLeft(t *testing.T) {
	records, found, now := &history{directory: t.TempDir()}, &slide{}, time.Now()
	for _, key := range []string{"a/present", "a/recent", "a/expired", "b/expired", "a/former-format"} {
		found.files = append(found.files, &file{fileVersion: fileVersion{key: key}, slide: found})
	}
	requireNoError(t, records.recordFiles(found.files[:4], now.Add(-2*historyExpiry), func(*file) bool { return true }))
	requireNoError(t, records.recordFiles(found.files[:2], now.Add(-historyExpiry/2), func(*file) bool { return false }))
	requireNoError(t, records.recordFiles(found.files[:1], now, func(*file) bool { return false }))
	requireNoError(t, os.WriteFile(records.getPath(found.name), binary.LittleEndian.AppendUint64(nil, found.files[4].computeHash()), 0o600))
	records.removeExpiredEntries(now)
	entries, err := records.findEntries(found)
	requireNoError(t, err)
	for _, member := range found.files {
		if _, isKept := entries[member]; isKept == strings.HasSuffix(member.key, "expired") {
			t.Errorf("the history has %s: %t", member.key, isKept)
		}
	}
}
