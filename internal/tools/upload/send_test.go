package upload

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"stripeseal/internal/base/tile"
)

func TestLostETagNeedsEvidenceOfTheSameSlide(t *testing.T) {
	lostTile := tile.FormatComparedSize(1)
	for name, test := range map[string]struct {
		etags      map[string]string
		isRepaired bool
	}{
		"equal neighbor": {map[string]string{"case/1.dcm": lostTile, "case/2.dcm": computeETag("2")}, true},
		"other size":     {map[string]string{"case/1.dcm": tile.FormatComparedSize(2), "case/2.dcm": computeETag("2")}, false},
		"no neighbor":    {map[string]string{"case/1.dcm": lostTile, "case/2.dcm": lostTile}, false},
	} {
		gateway := startFakeGateway(t)
		gateway.etags = test.etags
		summary := gateway.runUpload(t, Config{Directory: createDirectory(t, map[string]string{"case/1.dcm": "1", "case/2.dcm": "2"})}, "")
		if (summary.CopiedCount > 0) != test.isRepaired || (summary.CompletedCount > 0) != test.isRepaired {
			t.Errorf("%s: the upload has %+v, expected a repair: %t", name, summary, test.isRepaired)
		}
	}
}

func TestTemporaryNameIsAFailure(t *testing.T) {
	gateway := startFakeGateway(t)
	if summary := gateway.runUpload(t, Config{Directory: writeNamedFiles(t, "a/1.dcm b.part/1.dcm")}, ""); summary.FailureCount != 1 {
		t.Errorf("the upload has %+v, expected one failure", summary)
	}
	gateway.requireKeys(t, "a/1.dcm a/_SUCCESS")
}

func TestNestedSlideIsSentWholeOrNotAtAll(t *testing.T) {
	gateway, files := startFakeGateway(t), newIndexedSlides()["VSI"]
	config := Config{Directory: createDirectory(t, files), Prefix: "p"}
	gateway.runUpload(t, config, "")
	const stored = "p/S.vsi p/_SUCCESS p/_S_/_SUCCESS p/_S_/stack1/_SUCCESS p/_S_/stack1/frame_t.ets"
	gateway.requireKeys(t, stored)
	writeFiles(t, config.Directory, map[string]string{"S.vsi": "another specimen", "_S_/stack2/frame_t.ets": "2"})
	if summary := gateway.runUpload(t, config, ""); summary.FailureCount == 0 || summary.CompletedCount > 0 {
		t.Errorf("the upload of another specimen has %+v, expected a failure and no completion", summary)
	}
	gateway.requireKeys(t, stored)
}

func TestPartsShareTheLinkAndAreRetried(t *testing.T) {
	const fileCount, partCount = 4, 2
	gateway, config := startFakeGateway(t), Config{Directory: writeNamedFiles(t, "0.bin 1.bin 2.bin 3.bin"), Prefix: "p"}
	for index := range fileCount {
		requireNoError(t, os.Truncate(filepath.Join(config.Directory, fmt.Sprint(index, ".bin")), minPartSize+1))
	}
	var activeCount, attemptCount, completionCount atomic.Int64
	gateway.intercept = func(writer http.ResponseWriter, request *http.Request) bool {
		switch query := request.URL.Query(); {
		case query.Has("uploads"):
			_, _ = io.WriteString(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case query.Has("partNumber"):
			if count := activeCount.Add(1); count > requestConcurrency {
				t.Errorf("%d parts are in flight, expected at most %d", count, requestConcurrency)
			}
			_, _ = io.Copy(io.Discard, request.Body)
			time.Sleep(200 * time.Millisecond) // Others may start meanwhile.
			if activeCount.Add(-1); attemptCount.Add(1) == 1 {
				writer.WriteHeader(http.StatusBadRequest)
				_, _ = io.WriteString(writer, "<Error><Code>RequestTimeout</Code></Error>")
			}
		case query.Has("uploadId"):
			completionCount.Add(1)
			_, _ = io.WriteString(writer, "<CompleteMultipartUploadResult/>")
		case completionCount.Load() == fileCount && query.Has("compare"):
			_, _ = io.WriteString(writer, "["+strings.TrimSuffix(strings.Repeat(`"equal",`, countComparedKeys(request)), ",")+"]")
		default:
			return false
		}
		return true
	}
	if summary := gateway.runUpload(t, config, ""); summary.CopiedCount != fileCount || attemptCount.Load() != fileCount*partCount+1 {
		t.Errorf("the upload has %+v after %d attempts of parts, expected %d files and one retry", summary, attemptCount.Load(), fileCount)
	}
}

func countComparedKeys(request *http.Request) int {
	body, _ := io.ReadAll(request.Body)
	return strings.Count(string(body), ".bin")
}

func TestLargeFileWithAControlCharacterFailsAlone(t *testing.T) {
	gateway, config := startFakeGateway(t), Config{Directory: writeNamedFiles(t, "a/\x01.bin b/\x01.bin")}
	requireNoError(t, os.Truncate(filepath.Join(config.Directory, "a/\x01.bin"), minPartSize))
	if summary := gateway.runUpload(t, config, ""); summary.FailureCount != 1 {
		t.Errorf("the upload has %+v, expected one failure", summary)
	}
	gateway.requireKeys(t, "b/\x01.bin b/_SUCCESS")
}

func TestSeriesNeedsAllFilesOfItsConcatenations(t *testing.T) {
	encodePart := func(number uint16) string {
		elements := "\x20\x00\x61\x91UI\x04\x001.23\x20\x00\x62\x91US\x02\x00" + encodeNumbers(number) + "\x20\x00\x63\x91US\x02\x00\x02\x00"
		return strings.Replace(wholeDICOM, "\x28\x00\x10\x00US", elements+"\x28\x00\x10\x00US", 1)
	}
	gateway := startFakeGateway(t)
	config := Config{Directory: createDirectory(t, map[string]string{"case/0.dcm": wholeDICOM, "case/1.dcm": encodePart(1)})}
	gateway.runUpload(t, config, "")
	gateway.requireKeys(t, "")
	writeFiles(t, config.Directory, map[string]string{"case/2.dcm": encodePart(2)})
	gateway.runUpload(t, config, "")
	gateway.requireKeys(t, "case/0.dcm case/1.dcm case/2.dcm case/_SUCCESS")
}
