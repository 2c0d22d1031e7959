package state

import (
	"stripeseal/internal/base/wire"
	"stripeseal/internal/shard/changelog"
	"stripeseal/internal/shard/tileindex"
)

// FeedOperation changes the records of the change feed. It needs feature level 3.
type FeedOperation struct {
	// PublishedIndex, unless 0, is the entry through which the outbox is released.
	PublishedIndex uint64 `cbor:"1,keyasint,omitempty"`
	// Update is only for the shard that has the change log.
	Update *changelog.Update `cbor:"2,keyasint,omitempty"`
	// Coalesced needs feature level 4.
	Coalesced *changelog.CoalescedRecord `cbor:"3,keyasint,omitempty"`
}

// FeedEffects is what one call to Apply has done to the records of the change feed.
type FeedEffects struct{ HasChange, HasUrgentChange, HasLogUpdate bool }

// Append implements Operation.
func (o *FeedOperation) Append(buffer []byte) []byte {
	return wire.AppendCBOR(append(buffer, feedKind), o)
}

func readFeedOperation(reader *wire.Reader) *FeedOperation {
	o := &FeedOperation{}
	reader.StrictCBOR(o)
	return o
}

func (o *FeedOperation) loadRecords(*tileindex.Update) {}

func (o *FeedOperation) apply(c *applyContext) WriteResult {
	if o.PublishedIndex != 0 {
		c.feed.outbox.Release(o.PublishedIndex)
	}
	if o.Coalesced != nil {
		c.feed.outbox.Replace(o.Coalesced)
	}
	if o.Update != nil {
		c.feed.log.Apply(c.batch, o.Update)
	}
	return WriteResult{}
}

// feedState is the part of a Machine for the change feed.
type feedState struct {
	outbox  *changelog.Outbox
	log     *changelog.Log
	effects FeedEffects
}

// loadFeed follows the loading of the slide records.
func (m *Machine) loadFeed(appliedIndex uint64) error {
	m.slides.OnChange = m.feed.addChange
	if err := m.feed.outbox.Load(appliedIndex); err != nil {
		return err
	}
	return m.feed.log.Load()
}

func (f *feedState) addChange(change tileindex.Change) {
	f.outbox.Add(change)
	f.effects.HasChange = true
	f.effects.HasUrgentChange = f.effects.HasUrgentChange || change.Flags&tileindex.ChangeIsUrgent != 0
}

// prepareCommit follows the last change of an apply.
func (f *feedState) prepareCommit() {
	f.outbox.WriteRecord()
	f.log.PrepareCommit()
}

// finishApply follows the commit.
func (f *feedState) finishApply() (effects FeedEffects) {
	f.outbox.FinishApply()
	effects, f.effects = f.effects, FeedEffects{}
	effects.HasLogUpdate = f.log.FinishApply()
	return effects
}

// GetOutbox returns the shard's outbox, which needs no lock.
func (v View) GetOutbox() *changelog.Outbox { return v.machine.feed.outbox }

// GetChangeLog returns the shard's change log, which needs no lock.
func (v View) GetChangeLog() *changelog.Log { return v.machine.feed.log }
