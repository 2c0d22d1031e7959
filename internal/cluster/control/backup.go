package control

import (
	"encoding/json"
	"errors"
	"fmt"

	"stripeseal/internal/storage/journal"
	"stripeseal/internal/storage/kv"
)

// backupSpan has one key, its Start.
var backupSpan = kv.Span{Start: []byte{'i'}, End: []byte{'i', 0}}

// backup is a node's identity and its map at its last start. It is in the index, so that an intact
// index is usable whichever small files are damaged.
type backup struct {
	Identity Identity `json:"identity"`
	Map      *delta   `json:"map"`
}

// readBackup returns the zero backup if the store has none.
func readBackup(store kv.Reader) (stored backup, err error) {
	iterator, err := store.NewIterator(backupSpan)
	if err != nil {
		return stored, err
	}
	if value, isFound := iterator.Find(backupSpan.Start); isFound {
		err = errors.Join(json.Unmarshal(value, &stored), checkFormat(stored.Identity.Format))
	}
	return stored, errors.Join(err, iterator.Close())
}

// ReadClusterID returns the cluster of the node that has used store, or an empty string if that is unknown.
func ReadClusterID(store kv.Reader) (string, error) {
	stored, err := readBackup(store)
	return stored.Identity.ClusterID, err
}

// SaveBackup precedes the creation of any replica. Only the first backup needs a flush of its own.
func (a *Agent) SaveBackup() error {
	store := a.config.Store
	previous, err := readBackup(store)
	if err != nil {
		return err
	}
	identity := a.membership.GetIdentity()
	// A bootstrap node that has lost its replicas must get them from their leaders, and never create them again.
	identity.NeedsBootstrap = false
	value, err := json.Marshal(backup{Identity: identity, Map: a.state.Load().getDelta(0)})
	if err != nil {
		return err
	}
	batch := store.NewBatch()
	batch.Set(backupSpan.Start, value)
	if err := batch.Commit(); err != nil || previous.Map != nil {
		return err
	}
	return store.Flush()
}

// restoreIdentity replaces an identity file that is missing or damaged, as cause says. It creates a
// new incarnation only on an SSD without replicas.
func (m *Membership) restoreIdentity(cause error) error {
	stored, err := readBackup(m.config.Store)
	if err != nil {
		return err
	}
	identity := stored.Identity
	cached, err := (&mapCache{disk: m.config.Disk}).load()
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if err == nil {
		if identity.NodeID == 0 {
			// A cached map always has the incarnation of its own SSD. Without a readable label, the ID is unknown.
			clusterID, id, _ := m.config.FindDiskOwner()
			if record := cached.GetNode(id); record != nil && clusterID == cached.ClusterID {
				identity = Identity{ClusterID: clusterID, NodeID: id, Incarnation: record.Incarnation}
			}
		}
		identity.Format = max(identity.Format, cached.Settings.GetLevel())
	}
	if identity.NodeID != 0 {
		m.config.Logger.Warn("replacing a damaged file", "file", identityFileName, "error", cause)
		return m.saveIdentity(identity)
	}
	hasJournal, err := journal.Exists(m.config.Disk)
	if err != nil {
		return err
	}
	if hasJournal || cached != nil {
		return fmt.Errorf("%w: %s has no intact copy: %s", ErrCorrupt, identityFileName, cause.Error())
	}
	return m.saveIdentity(m.newIdentity())
}
