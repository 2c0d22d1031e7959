package auditlog

import (
	"testing"
	"time"

	"stripeseal/internal/monitoring/audit"
)

func TestFilterSelectsWholeNamesAndWhatMayIncludeThem(t *testing.T) {
	read := func(slide string) audit.Event {
		return audit.Event{Action: audit.ActionRead, Bucket: "slides", Slide: slide}
	}
	summary := func(bucket, slide string) audit.Event {
		return audit.Event{Action: audit.ActionRead, Bucket: bucket, Slide: slide, IsPrefix: true, IsSummary: true}
	}
	act := func(detail string) audit.Event {
		return audit.Event{Action: audit.ActionSetLegalHold, Bucket: "slides", Slide: "study-1", IsPrefix: true, Detail: detail}
	}
	start := time.Unix(1000, 0)
	for _, test := range []struct {
		filter   Filter
		event    audit.Event
		expected bool
	}{
		{Filter{Slide: "study-1"}, read("study-1/s_files/"), true},
		{Filter{Slide: "study-1"}, read("study-10/s_files/"), false},
		{Filter{Slide: "study-1/"}, read(""), false},
		{Filter{Slide: "study-1/s"}, read("study-1/s_files/"), true},
		{Filter{Slide: "study-1/s.dzi"}, read("study-1/s_files/"), true},
		{Filter{Slide: "study-1/s_files/9/1_2.jpeg"}, read("study-1/s_files/"), true},
		{Filter{Slide: "study-1/s.svs"}, read("study-1/s.svs"), true},
		{Filter{Slide: "study-1/s.svs"}, read("study-1/t.svs"), false},
		{Filter{Slide: "tiles/9f2c"}, read("tiles/"), true},
		{Filter{Slide: "study-1/s"}, summary("slides", "study-1/"), true},
		{Filter{Slide: "study-1/s"}, summary("slides", "study-2/"), false},
		{Filter{Slide: "study-1/s", Bucket: "slides", Subject: "user"}, summary("", ""), true},
		{Filter{Slide: "S1.dzi"}, summary("slides", "S1_files/"), true},
		{Filter{Slide: "S1.dzi"}, summary("slides", "S10_files/"), false},
		{Filter{Slide: "study-10"}, act(`{"is_partial":false}`), false},
		{Filter{Slide: "study-10"}, act(`{"is_partial":true}`), true},
		{Filter{Slide: "study-10"}, act(""), true},
		{Filter{Slide: "study-1/s.dzi"}, act(`{"is_partial":false}`), true},
		{Filter{Slide: "study-1_files"}, act(`{"is_partial":false}`), true},
		{Filter{Slide: "S1"}, summary("slides", "S1_files"), true},
		{Filter{Slide: "S1"}, summary("slides", "S1_"), true},
		{Filter{Slide: "S1"}, summary("slides", "S1."), true},
		{Filter{Slide: "S1"}, summary("slides", "S1_2"), false},
		{Filter{Slide: "S1"}, audit.Event{Action: audit.ActionPurge, Bucket: "slides", Slide: "S1_", IsPrefix: true, Detail: `{"is_partial":false}`}, false},
		{Filter{Slide: "series/image.dcm"}, audit.Event{Action: audit.ActionRestore, Bucket: "slides", Slide: "series/"}, true},
		{Filter{Credential: "other"}, summary("", ""), false},
		{Filter{Credential: "owner"}, read(""), true},
		{Filter{Slide: "study-1"}, audit.Event{Action: audit.ActionCreateBucket, Bucket: "slides"}, false},
		{Filter{Actions: []audit.Action{ActionAdmin}}, audit.Event{Action: audit.ActionPurge}, true},
		{Filter{Actions: []audit.Action{ActionAdmin}}, read(""), false},
		{Filter{Slide: "study-1", Credential: "other", Actions: []audit.Action{audit.ActionRead}}, gapEvent, true},
		{Filter{Since: start.Add(time.Second), Until: start.Add(2 * time.Second)}, read(""), true},
		{Filter{Since: start.Add(6 * time.Second)}, gapEvent, false},
		{Filter{Until: start}, read(""), false},
	} {
		record := &audit.Record{FirstAt: start, LastAt: start.Add(5 * time.Second), Owner: "owner", Event: test.event}
		if test.filter.Matches(record) != test.expected {
			t.Errorf("%+v matches %+v: expected %v", test.filter, test.event, test.expected)
		}
	}
}
