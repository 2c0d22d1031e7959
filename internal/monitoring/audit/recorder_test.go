package audit

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/testing/golden"
)

type fakeSink struct {
	clustermap.Source
	clusterMap clustermap.Map
	flushCount int
}

func (s *fakeSink) GetMap() *clustermap.Map { return &s.clusterMap }

func (s *fakeSink) FlushActs(time.Duration) { s.flushCount++ }

// manualClock is a scheduler whose time stands still.
type manualClock struct {
	sched.Real
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

var cutTime = time.Date(2030, 1, 31, 8, 0, 0, 0, time.UTC)

func newTestRecorder(scheduler sched.Scheduler) (*Recorder, *fakeSink) {
	sink := &fakeSink{clusterMap: clustermap.Map{
		Settings:    clustermap.Settings{ChunkSize: 16 << 10},
		Credentials: map[string]clustermap.Credential{"viewer": {Owner: "clinic"}, "job": {}},
	}}
	recorder := NewRecorder(scheduler)
	recorder.Attach(sink)
	return recorder, sink
}

func decodeCut(t *testing.T, cut Cut) (records []Record, size int) {
	t.Helper()
	for _, batch := range cut.Encode(7, time.Minute, cutTime, 64<<10) {
		decoded, err := DecodeBatch(batch.Data)
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, decoded...)
		size += len(batch.Data)
	}
	return records, size
}

func newRead(accessKey, slide string) *Event {
	return &Event{Caller: Caller{AccessKey: accessKey, Protocol: ProtocolS3, Source: "192.0.2.1"}, Action: ActionRead, Outcome: OutcomeOK, Bucket: "slides", Slide: slide}
}

func TestEqualEventsShareARecord(t *testing.T) {
	clock := &manualClock{now: 50 * time.Second}
	recorder, _ := newTestRecorder(clock)
	event := newRead("viewer", GetSlide("study/s\xff\n_files/12/3_4.jpeg"))
	event.Subject, event.ForwardedFor = "user", "2001:db8::1"
	recorder.Add(event, 1)
	clock.now += 3 * time.Second
	event.Slide = GetSlide("study/s\xff\n.dzi")
	recorder.Add(event, 35)
	cut := recorder.CutAccesses()
	records, _ := decodeCut(t, cut)
	expected := []Record{{FirstAt: cutTime.Add(-10 * time.Second), LastAt: cutTime.Add(-7 * time.Second), Node: 7, Owner: "clinic", Event: *event, Count: 36}}
	if !reflect.DeepEqual(records, expected) {
		t.Errorf("records = %+v, expected %+v", records, expected)
	}
	golden.Check(t, "batch-1", cut.Encode(7, time.Minute, cutTime, 1<<20)[0].Data)
}

func TestSlideOfAKey(t *testing.T) {
	for key, expected := range map[string]string{
		"a/s_files/9/1_2.jpeg": "a/s_files/", "a/s.dzi": "a/s_files/", "a/s.SVS": "a/s.SVS", "s.tif": "s.tif", "a/s/9/1_2.tif": "a/s/", "a.svs/9f2c": "a.svs/", "9f2c": "",
	} {
		if slide := GetSlide(key); slide != expected {
			t.Errorf("the slide of %q is %q, expected %q", key, slide, expected)
		}
	}
}

func TestFloodsAreCountedInBoundedSpaceAndSpareOtherCallers(t *testing.T) {
	const eventCount, viewerSlideCount, maxSize = 200_000, 1000, 3 << 19
	floods := map[string]func(event *Event, text string){
		"one directory for each tile": func(event *Event, text string) { event.Slide = "study/" + text + "/" },
		"first directories":           func(event *Event, text string) { event.Slide = strings.Repeat(text, 60) + "/" },
		"token subjects":              func(event *Event, text string) { event.Subject = text },
		"denials":                     func(event *Event, text string) { event.Outcome, event.Slide = OutcomeDenied, text },
		"unknown keys": func(event *Event, text string) {
			event.Outcome, event.AccessKey, event.Source, event.Bucket = OutcomeUnauthenticated, text, text, strings.Repeat(text, 100)
		},
	}
	for name, vary := range floods {
		t.Run(name, func(t *testing.T) {
			recorder, _ := newTestRecorder(&manualClock{})
			random := rand.New(rand.NewPCG(1, 2))
			for range eventCount {
				event := newRead("job", "slide/")
				vary(event, fmt.Sprintf("%016x", random.Uint64()))
				recorder.Add(event, 1)
			}
			for index := range viewerSlideCount {
				recorder.Add(newRead("viewer", fmt.Sprintf("study-%d/slide_files/", index)), 1)
			}
			records, size := decodeCut(t, recorder.CutAccesses())
			var floodCount, exactViewerCount int64
			for _, record := range records {
				switch {
				case record.AccessKey == "job", record.AccessKey == "":
					floodCount += record.Count
				case record.AccessKey != "viewer":
					t.Fatalf("the log has the unknown access key %q", record.AccessKey)
				case !record.IsSummary:
					exactViewerCount++
				}
			}
			if floodCount != eventCount || exactViewerCount != viewerSlideCount || size > maxSize {
				t.Errorf("the records count %d events and %d exact slides in %d bytes, expected %d and %d in at most %d",
					floodCount, exactViewerCount, size, eventCount, viewerSlideCount, maxSize)
			}
		})
	}
}

func TestModeSelectsWhatIsRecorded(t *testing.T) {
	for _, test := range []struct {
		settings              clustermap.Settings
		accessCount, actCount int
	}{
		{clustermap.Settings{}, 1, 1},
		{clustermap.Settings{Audit: clustermap.AuditAdmin}, 0, 1},
	} {
		recorder, sink := newTestRecorder(&manualClock{})
		sink.clusterMap.Settings = test.settings
		recorder.Add(newRead("viewer", "slide/"), 1)
		recorder.AddAct(Event{Action: ActionCreateBucket, Outcome: OutcomeOK}, nil)
		accesses, _ := decodeCut(t, recorder.CutAccesses())
		acts, _ := decodeCut(t, recorder.CutActs())
		if len(accesses) != test.accessCount || len(acts) != test.actCount || sink.flushCount != test.actCount {
			t.Errorf("%+v: %d accesses, %d acts and %d flushes", test, len(accesses), len(acts), sink.flushCount)
		}
	}
}

func TestLargeArgumentsAndDeepNamesFitATile(t *testing.T) {
	recorder, sink := newTestRecorder(&manualClock{})
	maxSize := sink.clusterMap.Settings.GetMaxTileSize()
	recorder.AddAct(Event{Action: ActionSetCORS, Outcome: OutcomeOK}, strings.Repeat("x", maxSize))
	if records, size := decodeCut(t, recorder.CutActs()); size > maxSize || !strings.Contains(records[0].Detail, "sha256") {
		t.Errorf("the batch has %d bytes, and the limit of a tile is %d", size, maxSize)
	}
	for index := range 1000 {
		recorder.Add(newRead("viewer", strings.Repeat("a/", 200+index%7)+fmt.Sprint(index)), 1)
	}
	for _, batch := range recorder.CutAccesses().Encode(1, 0, cutTime, maxSize/16) {
		redacted, err := RedactBatch(batch.Data, "slides", []string{strings.Repeat("a/", 100)}, func(_, _ string) (bool, error) { return true, nil })
		if err != nil || redacted == nil || len(redacted) > maxSize {
			t.Fatalf("the redacted batch has %d bytes and error %v, and the limit of a tile is %d", len(redacted), err, maxSize)
		}
	}
}

func FuzzDecodeBatch(f *testing.F) {
	recorder, _ := newTestRecorder(&manualClock{})
	recorder.Add(newRead("viewer", "slide/"), 1)
	f.Add(recorder.CutAccesses().Encode(1, 0, cutTime, 1<<20)[0].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if records, _ := DecodeBatch(data); len(records) > len(data) {
			t.Errorf("%d bytes gave %d records", len(data), len(records))
		}
	})
}

// BenchmarkAdd includes the encoding of each interval of 10,000 events.
func BenchmarkAdd(b *testing.B) {
	for _, slideCount := range []int{100, 10_000} {
		b.Run(fmt.Sprint(slideCount, " slides"), func(b *testing.B) {
			recorder, _ := newTestRecorder(sched.Real{})
			events := make([]*Event, slideCount)
			for index := range events {
				events[index] = newRead("viewer", fmt.Sprintf("study-17/%016x/", rand.Uint64()))
			}
			size := 0
			for index := 0; b.Loop(); index++ {
				recorder.Add(events[index%slideCount], 1)
				if index%10_000 == 9999 {
					size += len(recorder.CutAccesses().Encode(1, sched.Real{}.Now(), cutTime, 1<<30)[0].Data)
				}
			}
			b.ReportMetric(float64(size)/float64(b.N), "stored-B/op")
		})
	}
}
