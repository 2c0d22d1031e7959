package replication

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"stripeseal/internal/base/sched"
	"stripeseal/internal/cluster/clustermap"
	"stripeseal/internal/storage/device"
	"stripeseal/internal/storage/journal"
)

// A restored copy of an SSD may lack commits that only two other voters have seen. So if the journal is not the file that
// the node last used, each of its replicas needs the reports of three voters, of which one then reveals a rollback.

// journalIdentityFileName has the result of journal.GetIdentity. It needs feature level 3, and the generation
// level 4, because version 3.0 would take it for a sign of a copy.
const journalIdentityFileName = "replication-file-identity"

// readJournalIdentity returns "" if no identity is recorded.
func (h *Host) readJournalIdentity() (string, error) {
	recorded, err := h.config.Disk.ReadFile(journalIdentityFileName)
	if errors.Is(err, fs.ErrNotExist) || device.IsFileDamaged(err) {
		return "", nil
	}
	return string(recorded), err
}

// checkJournalIdentity marks the replicas that the node has at its start if its journal is a copy.
func (h *Host) checkJournalIdentity() error {
	recorded, readErr := h.readJournalIdentity()
	identity, generation, err := journal.GetIdentity(h.config.Disk)
	if err := errors.Join(readErr, err); err != nil || identity+generation == recorded {
		return err
	}
	if recorded != "" && recorded != identity {
		h.config.Logger.Warn("the journal has been copied or restored, so each replica waits for three other voters")
		for _, r := range h.replicas.list() {
			r.runLocked(func() { r.election.isFromCopy = true })
		}
	}
	if recorded != identity {
		h.unrecordedIdentity = identity
	}
	if generation != "" {
		h.unrecordedFullIdentity = identity + generation
	}
	return nil
}

func (h *Host) startIdentityRecord(current *clustermap.Map) {
	if identity := h.unrecordedFullIdentity; identity != "" && current.HasLevel(clustermap.Level4) {
		h.unrecordedIdentity, h.unrecordedFullIdentity = "", ""
		h.scheduler.Go(func() { h.recordJournalIdentity(identity) })
	}
	if identity := h.unrecordedIdentity; identity != "" && current.HasLevel(clustermap.Level3) {
		h.unrecordedIdentity = ""
		h.scheduler.Go(func() { h.recordJournalIdentity(identity) })
	}
}

func (r *replica) isUnverifiedCopy() (isUnverified bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.election.isFromCopy && !r.election.isVerified
}

// recordJournalIdentity waits until every replica is verified.
func (h *Host) recordJournalIdentity(identity string) {
	for ; h.failure.Load() == nil; sched.Sleep(h.scheduler, time.Second) {
		if slices.ContainsFunc(h.replicas.list(), (*replica).isUnverifiedCopy) {
			continue
		}
		// A failed or full SSD is reported by the journal.
		if h.config.Disk.WriteFile(journalIdentityFileName, []byte(identity)) == nil {
			return
		}
	}
}
