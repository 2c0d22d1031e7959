package audit

import (
	"bytes"
	"slices"
	"testing"
)

func TestRedactionRemovesOnlyDeadNamesBeyondThePrefix(t *testing.T) {
	recorder, _ := newTestRecorder(&manualClock{})
	names := []string{"live/s_files/", "other", "study/", "study/live/", "study/patient/s_files/"}
	for index, name := range names {
		recorder.Add(newRead("viewer", name), index+1)
	}
	data := recorder.CutAccesses().Encode(1, 0, cutTime, 1<<20)[0].Data
	isDead := func(_, name string) (bool, error) { return !bytes.Contains([]byte(name), []byte("live")), nil }
	if unchanged, err := RedactBatch(data, "another-bucket", []string{""}, isDead); unchanged != nil || err != nil {
		t.Fatalf("a purge of another bucket returned %q and %v", unchanged, err)
	}
	for _, prefix := range []string{"study/patient/", "study/"} {
		var err error
		if data, err = RedactBatch(data, "slides", []string{prefix}, isDead); err != nil {
			t.Fatal(err)
		}
	}
	records, err := DecodeBatch(data)
	if err != nil || len(records) != len(names) || bytes.Contains(data, []byte("patient")) {
		t.Fatalf("the batch is %q, with error %v", data, err)
	}
	for index, record := range records {
		isLast := index == len(names)-1
		if !record.HasName(names[index]) || record.Count != int64(index+1) || record.Owner != "clinic" || record.IsPurged() != isLast {
			t.Errorf("the record of %q is %+v", names[index], record)
		}
	}
	if purged := records[len(names)-1]; !purged.WasInDirectory("study/patient/") || slices.ContainsFunc([]string{"study/live/", "study/patient"}, purged.WasInDirectory) {
		t.Errorf("the directories of %+v are wrong", purged)
	}
}
