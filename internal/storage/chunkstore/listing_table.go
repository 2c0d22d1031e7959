package chunkstore

// ListingTableFlag is set in the Sequence of each segment whose members are the pages of slide indexes.
const ListingTableFlag = 1 << 59

// IsListingTable reports whether the segment has pages in place of tiles.
func (id SegmentID) IsListingTable() bool { return id.Sequence&ListingTableFlag != 0 }
