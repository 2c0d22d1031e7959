// Package tileindex owns a shard's index. Only this package encodes, keys and caches entries, so a caller
// cannot tell how or where one is stored.
//
//   - Lookup: Index.LookUp, Index.LookUpAll and Index.TryLookUp serve reads. Index.Read gives one fixed state.
//   - Scan: Index.Scan and Index.List visit keys in order.
//   - Commit: an Update changes entries. Only the state machine makes one.
//   - Export and import: a split sends ExportedRecords, and a checkpoint has StoredRecords.
//
// The entries of idle slides are replaced by the blocks of a slide index (block.go). Such an entry IsIndexed, and
// package details completes it from the capacity disks.
//
// It also owns the slide records, which sum up the entries of each slide. An Update keeps them current through the
// SlideTable, and Index.ReadSlides reads them.
package tileindex
