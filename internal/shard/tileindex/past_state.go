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
	// isUndecided means that a change may have been on either side of asOf.
	isUndecided bool
}

// FindPastRecords returns those of the key of live at the Unix milliseconds asOf. Each change after asOf must have
// left its version.
func (r *Reader) FindPastRecords(live *Record, asOf int64) PastRecords {
	past, contentAfter := PastRecords{First: live, Holder: live, asOf: asOf}, ""
	for version := range r.VisitVersions(tile.GetKeyRange(live.Key)) {
		if !version.Version.MayFollow(asOf) {
			past, contentAfter = PastRecords{First: live, Holder: live, asOf: asOf, previous: version.Version}, ""
			continue
		}
		// A change that follows one from after asOf is after it too.
		past.isUndecided = past.isUndecided || past.First == live && version.Version.isUndecidedAt(asOf)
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

// IsDeleteBefore reports whether the change has left its key without a tile. next is the key's next version, or else its live record.
func (v Version) IsDeleteBefore(next *Record) bool {
	return !next.Exists || next.Version.Kind == VersionAbsent || next.Version.Kind == VersionGap || next.Entry.GetOldestAt() > v.LatestAt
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
	// IsUnknown means that the other fields may be wrong.
	IsUnknown bool
}

// ResolveState takes a record that is still indexed for one whose details are unreadable. A ModifiedAt up to undatedThrough may be
// only an upper bound, and no change has happened after latestTime. Both are in Unix milliseconds.
func (p *PastRecords) ResolveState(undatedThrough, latestTime int64) PastState {
	first, holder := p.First, p.Holder
	if p.isUndecided {
		return PastState{IsUnknown: true}
	}
	if !first.Exists || first.Version.Kind == VersionAbsent || first.Version.Kind == VersionGap {
		return PastState{}
	}
	// Only the put of a new key leaves no version, and ModifiedAt is then its time. Any other one with such a time precedes the period.
	modifiedAt := first.Entry.Info.ModifiedAt
	if modifiedAt > p.asOf && modifiedAt <= latestTime && (!p.previous.IsNextPostdated || modifiedAt > p.previous.LatestAt) {
		return PastState{IsUnknown: first.Entry.GetOldestAt() <= p.asOf || modifiedAt <= undatedThrough}
	}
	past := PastState{Exists: true, Info: holder.Entry.Info, IsUnknown: holder.IsVersion() && holder.Entry.IsIndexed()}
	past.Info.ModifiedAt, past.Info.Attributes = modifiedAt, first.Entry.Info.Attributes
	past.IsLost = holder != first && (!holder.Exists || holder.Version.Kind == VersionAbsent) || holder.IsVersion() && holder.Entry.IsLost()
	if holder.IsVersion() {
		past.Holder, past.Location = holder.Key, holder.Entry.Location
	}
	return past
}
