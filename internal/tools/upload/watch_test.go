package upload

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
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

func TestWatchUploadsADeletedSlideOnlyAfterAllPixelsAreReplaced(t *testing.T) {
	t.Parallel()
	for name, isRewritten := range map[string]func(key string) bool{
		"descriptor": func(key string) bool { return key == "S.dzi" },
		"one tile":   func(key string) bool { return key == "S_files/0/0_0.jpeg" },
		"all tiles":  func(key string) bool { return key != "S.dzi" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gateway, files := startFakeGateway(t), newDeepZoomFiles()
			config := Config{Directory: createDirectory(t, files), Watches: true, HistoryDirectory: t.TempDir()}
			gateway.runUpload(t, config, `completed "S_files/"`)
			gateway.deletePrefix("")
			for key := range files {
				if isRewritten(key) {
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

func TestHistoryForgetsOnlySlidesThatHaveLeft(t *testing.T) {
	records := history(t.TempDir())
	for _, name := range []string{"present/", "recent/", "expired/"} {
		requireNoError(t, records.writeRecord(name, fileHashSet{1: true}))
		if name != "recent/" {
			requireNoError(t, os.Chtimes(records.getRecordPath(name), time.Time{}, time.Now().Add(-2*historyExpiry)))
		}
	}
	records.removeExpiredRecords(map[string]*watchedSlide{"present/": nil})
	for name, expected := range map[string]bool{"present/": true, "recent/": true, "expired/": false} {
		if record, err := records.readRecord(name); err != nil || record[1] != expected {
			t.Errorf("the record of %s is %v with the error %v, expected to exist: %t", name, record, err, expected)
		}
	}
}
