package main

import "testing"

func TestCredentialWithAnEmptyLimitIsRefused(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--bucket", "--prefix"} {
		requireFailure(t, flag+" is empty", "credential", "create", "--dir", t.TempDir(), "--verbs", "read", flag, "")
	}
}
