package shard

import (
	"slices"

	"stripeseal/internal/base/tile"
	"stripeseal/internal/shard/details"
	"stripeseal/internal/shard/leadership"
	"stripeseal/internal/shard/ordering"
	"stripeseal/internal/shard/state"
	"stripeseal/internal/shard/tileindex"
	"stripeseal/internal/storage/stripe"
	"stripeseal/internal/transport/protocol"
)

// This file prepares the writes whose effect depends on the details of indexed tiles.

// getDetailsAccess returns how the capacity disks are read for a request other than a get.
func (c caller) getDetailsAccess() details.Access {
	return details.NewClientAccess(stripe.NewReader(c.accessKey, c.clusterMap.Credentials[c.accessKey].ReadClass))
}

// writePins is the keys that one write has pinned.
type writePins struct {
	// release is nil until the keys are pinned.
	release func()
}

func (p *writePins) releaseKeys() {
	if p.release != nil {
		p.release()
	}
}

// expandTargets expands the tiles whose details write needs. Unless it is an unconditional one, no block of its keys
// is added or deleted while it has pins.
func (w *tileWriter) expandTargets(sender caller, write *ordering.Write, pins *writePins) error {
	var keys, datedKeys []tile.RoutingKey
	var cutoff int64
	for index := range write.Mutations {
		mutation := &write.Mutations[index]
		isConditional := mutation.Condition != protocol.ConditionNone || mutation.Protection != protocol.ProtectionNone
		needsDetails := state.NeedsDetails(mutation) || write.ModificationLimit != 0
		if pins.release == nil && (isConditional || needsDetails) {
			pins.release = w.jobs.Details.PinKeys(write.Keys)
		}
		if needsDetails {
			keys = append(keys, write.Keys[index])
		} else if mutation.Retention != nil && mutation.Kind == protocol.MutationDelete {
			datedKeys, cutoff = append(datedKeys, write.Keys[index]), mutation.Retention.Cutoff
		}
	}
	if len(keys)+len(datedKeys) == 0 || tile.IsInternalBucket(write.Bucket) || !w.jobs.Details.HasIndexedTiles() {
		return nil
	}
	records, err := w.jobs.Details.ReadRecords(datedKeys)
	if err != nil {
		return err
	}
	for index := range records {
		// The apply sees only the upper bound of an indexed tile's time.
		if entry := &records[index].Entry; entry.GetOldestAt() < cutoff && entry.Info.ModifiedAt >= cutoff {
			keys = append(keys, records[index].Key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	slices.Sort(keys)
	_, err = leadership.RunWhileLeading(w.term, func() ([]tileindex.Record, error) {
		return w.jobs.Details.Expand(keys, sender.getDetailsAccess())
	})
	return err
}

// dateIndexedTiles removes the young ones from those tiles of an expiry's slice whose blocks do not tell. It expands
// the old ones, so that the apply sees their times.
func (w *tileWriter) dateIndexedTiles(sender caller, slice *deleteSlice, pins *writePins) error {
	if slice.modifiedBefore == 0 || len(slice.keys) == 0 {
		return nil
	}
	if pins.release = w.jobs.Details.PinKeys(slice.keys); !w.jobs.Details.HasIndexedTiles() {
		return nil
	}
	records, err := w.jobs.Details.ReadRecords(slice.keys)
	records = slices.DeleteFunc(records, func(record tileindex.Record) bool {
		return !record.Entry.IsIndexed() || record.Entry.Info.ModifiedAt < slice.modifiedBefore
	})
	if err != nil || len(records) == 0 {
		return err
	}
	if err := w.jobs.Details.Complete(records, sender.getDetailsAccess()); err != nil {
		return err
	}
	var expired []*tileindex.Record
	isKept := map[tile.RoutingKey]bool{}
	for index := range records {
		if record := &records[index]; record.Entry.Info.ModifiedAt < slice.modifiedBefore {
			expired = append(expired, record)
		} else {
			isKept[record.Key], slice.oldestKeptAt = true, min(slice.oldestKeptAt, record.Entry.Info.ModifiedAt)
		}
	}
	slice.keys = slices.DeleteFunc(slices.Clone(slice.keys), func(key tile.RoutingKey) bool { return isKept[key] })
	return w.jobs.Details.CommitEntries(expired)
}
