package tileindex

import "stripeseal/internal/base/tile"

// PastRecords is the records that tell the state of a key at some time.
type PastRecords struct {
	// First is the state that the first later change has ended, and Holder has its content. Either may be the live record.
	First, Holder *Record
	// IsHolderLast means that no version follows Holder.
	IsHolderLast bool

	asOf int64
	// previous is the last change through asOf.
	previous Version
}

// FindPastRecords returns those of the key of live at the Unix milliseconds asOf. Each change after asOf must have
// left its version.
func (r *Reader) FindPastRecords(live *Record, asOf int64) PastRecords {
	past, contentAfter := PastRecords{First: live, Holder: live, asOf: asOf}, ""
	for version := range r.VisitVersions(tile.GetKeyRange(live.Key)) {
		if version.Version.ChangedAt <= asOf {
			past, contentAfter = PastRecords{First: live, Holder: live, asOf: asOf, previous: version.Version}, ""
			continue
		}
		if past.IsHolderLast = false; version.Version.Kind == VersionGap && (past.First != live || asOf < version.Version.AbsentSince) {
			continue
		}
		if past.First == live {
			past.First = version
		}
		if _, id := version.Key.SplitVersion(); past.Holder == live && id > contentAfter {
			if contentAfter = version.Version.ContentAfter; version.Version.Kind != VersionAlias {
				past.Holder, past.IsHolderLast = version, true
			}
		}
	}
	return past
}

// PastState is the state that a key had at some time.
type PastState struct {
	// Exists is false if the key had no tile. Info is then zero.
	Exists bool
	Info   tile.Info
	// Holder is the key of the version that has the content. It is empty if the live tile has it.
	Holder tile.RoutingKey
	// Location is that of Holder, if there is one.
	Location Location
	// IsLost means that no record has the content.
	IsLost bool
}

// ResolveState takes a Holder that is still indexed for one whose details are lost.
func (p *PastRecords) ResolveState() PastState {
	first, holder := p.First, p.Holder
	// Only the put of a new key leaves no version, and ModifiedAt is then its time.
	modifiedAt := first.Entry.Info.ModifiedAt
	if first.IsVersion() {
		modifiedAt = first.Entry.GetOldestAt()
	}
	isCreatedLater := modifiedAt > p.asOf && (!p.previous.IsNextPostdated || modifiedAt > p.previous.LatestAt)
	if !first.Exists || first.Version.Kind == VersionAbsent || first.Version.Kind == VersionGap || isCreatedLater {
		return PastState{}
	}
	past := PastState{Exists: true, Info: holder.Entry.Info}
	past.Info.ModifiedAt, past.Info.Attributes = modifiedAt, first.Entry.Info.Attributes
	past.IsLost = holder != first && (!holder.Exists || holder.Version.Kind == VersionAbsent) ||
		holder.IsVersion() && (holder.Entry.IsLost() || holder.Entry.IsIndexed())
	if holder.IsVersion() {
		past.Holder, past.Location = holder.Key, holder.Entry.Location
	}
	return past
}
