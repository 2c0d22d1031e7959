package clustertest

import (
	"testing"
	"time"

	"stripeseal/client"
)

// WaitForSeal waits until a segment has tiles of the slide prefix, which must be larger than one stripe. An upload does
// not ensure that, because its tiles are staged after a slow chunk write.
func WaitForSeal(t testing.TB, store *client.Client, bucket, prefix string) {
	t.Helper()
	const timeout = 2 * time.Minute
	for deadline := time.Now().Add(timeout); ; time.Sleep(50 * time.Millisecond) {
		// All staged tiles are in one run.
		page, err := store.ListStorageOrder(t.Context(), bucket, prefix, "")
		if err == nil && len(page.Runs) > 1 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s/%s has %d runs with the error %v after %v, expected at least 2", bucket, prefix, len(page.Runs), err, timeout)
		}
	}
}
