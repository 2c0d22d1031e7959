package simtest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"stripeseal/client"
	"stripeseal/internal/monitoring/audit"
	"stripeseal/internal/monitoring/auditlog"
	"stripeseal/internal/monitoring/status"
	"stripeseal/internal/node"
	"stripeseal/internal/storage/checkpoint"
	"stripeseal/internal/testing/simcluster"
)

func TestRecoveryAbortsOnlyTheUploadsWhosePartsCannotReturn(t *testing.T) {
	t.Parallel()
	for _, isDestroyed := range []bool{true, false} {
		t.Run(fmt.Sprint("destroyed-", isDestroyed), func(t *testing.T) {
			runRecoveryScenario(t, uncachedOptions, func(s *recoveryScenario) {
				uploadID, err := s.client.CreateUpload(background, simcluster.Bucket, largeObjectKey, client.Attributes{})
				s.Require(err)
				s.Require(getError(s.client.UploadPart(background, simcluster.Bucket, uploadID, 1, newLargeObject("large"))))
				s.waitForCheckpoints()
				for _, machine := range s.Machines[2:] {
					if machine.Kill(); isDestroyed || machine != s.Machines[4] {
						machine.Destroy()
						machine.Start()
					}
				}
				s.requireRecovery(true, "Abort the multipart upload")
				if _, err = s.client.GetUpload(background, simcluster.Bucket, largeObjectKey, uploadID); !isDestroyed {
					s.Require(err)
					return
				}
				for _, key := range s.listUnreadable() {
					s.deleteTile(key)
				}
				s.WaitUntilHealthy()
			})
		})
	}
}

// No node stores audit records during the recovery, as on full disks.
func TestAuditQueryShowsTheGapOfARecoveryThatWasNeverStored(t *testing.T) {
	isAudited, options := true, singleShardOptions
	options.Configure = func(config *node.Config) {
		if isAudited {
			enableAudit(config)
		}
	}
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		lossTime := s.Main.WallTime()
		isAudited = false
		loseSSDs(s.Machines)
		s.requireRecovery(true)
		for filter, expected := range map[*auditlog.Filter]int{
			{}: 1, {Since: lossTime.Add(-time.Second), Until: lossTime}: 1, {Since: s.Main.WallTime().Add(time.Second)}: 0,
		} {
			if count := s.countRecoveryGaps(*filter); count != expected {
				s.Fatalf("the query from %v has %d gaps of the recovery, expected %d", filter.Since, count, expected)
			}
		}
	})
}

func (s *recoveryScenario) countRecoveryGaps(filter auditlog.Filter) (count int) {
	s.Require(auditlog.Query(background, s.client, filter, func(record *audit.Record) error {
		if record.Action == audit.ActionGap && strings.Contains(record.Detail, "records of any node") {
			count++
		}
		return nil
	}))
	return count
}

// The segments of the deleted tiles are freed, and the checkpoint of the deletes fails.
func TestUndoneDeletesAreListedAndHealthReturnsOnceTheyAreRepeated(t *testing.T) {
	isFailing, options := false, singleShardOptions
	options.Configure = func(config *node.Config) { config.Transport = partRejector{config.Transport, &isFailing} }
	runRecoveryScenario(t, options, func(s *recoveryScenario) {
		s.waitForCheckpoints()
		isFailing = true
		undo := s.allowUndo()
		for _, key := range slices.Sorted(maps.Keys(s.allowed)) {
			s.deleteTile(key)
		}
		undo()
		s.Sleep(checkpoint.BusyDelay)
		loseSSDs(s.Machines)
		isFailing = false
		s.requireRecovery(true, "its checkpoint", "changes may be lost since 20")
		s.Sleep(time.Minute)
		listed := s.listUnreadable()
		if health := s.GetStatus().Health; health != status.HealthUnavailable || len(listed) == 0 {
			s.Fatalf("the health is %s with %d listed tiles, expected unavailable", health, len(listed))
		}
		if _, _, err := s.client.Get(background, simcluster.Bucket, listed[0]); err == nil || errors.Is(err, client.ErrNotFound) {
			s.Fatalf("the read of the listed tile %s returned %v, expected a failure", listed[0], err)
		}
		for _, key := range listed {
			s.deleteTile(key)
		}
		s.WaitUntilHealthy()
		s.requireAllReadable()
	})
}

// requireListedUntilPutAgain requires that exactly the unreadable tiles are listed, and that a put restores each of keys.
func (s *recoveryScenario) requireListedUntilPutAgain(keys []string) {
	s.T.Helper()
	if listed := s.requireListed(); !slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(listed, key) }) {
		s.Fatalf("none of the overwritten tiles %q is lost, so the scenario has missed its trigger", keys)
	}
	for _, key := range keys {
		s.putTiles([]client.Tile{{Key: key, Data: []byte("scanned again")}})
	}
	s.requireReadable(keys)
}
