// Package replication runs the Raft groups of one node: five voters for each group, and payloads
// that survive the loss of any two of them.
//
// # Appends
//
// A Raft entry holds a command and the size and checksum of its payload. The payload travels
// beside the entry and goes into the same journal record. A leader sends each entry at once to two
// active followers. The other two are standbys: they get committed entries once per tick, without
// payloads, or uncommitted ones with payloads when an active follower is late (hedging).
//
// Invariant: a replica stores an entry without its payload only together with a commit index that
// covers the entry. Every committed payload was therefore durable on three machines. The leader
// checks the holders after every change that can have lost a copy, and restores fragments or copies.
//
// # Coded entries
//
// A leader with k+2 fast voters splits a payload into k fragments, adds parity,
// and sends each voter its own (3+2, or 2+2). With only three, it sends copies as above.
//
// Commit rule: a coded entry commits once k+2 voters have stored it, or together with a later copy
// entry, which carries its whole payload and commits on three voters. The leader proposes one when a
// voter is late. It enforces the rule by withholding acknowledgements from Raft (coded_commit.go).
//
// Recovery rule: a candidate that has won its votes decodes the coded entries above its commit index
// before it leads. If it cannot decode one, it removes that entry and all later ones only if its log has
// no copy entry for it, and if so many of its electors lack the entry that k+2 voters cannot have
// stored it. Otherwise it does not lead. A lost fragment is never evidence (coded_election.go).
//
// # Time
//
// Raft is never ticked. A node ticks every 100 ms and sends one batch to each peer, with a
// heartbeat and a claim for each group that it leads. Timeouts count ticks, so a process that is
// paused or starved does not declare its peers dead. timeout.go lengthens them under overload, and
// pacing.go lets batches to distant peers wait for each other. No answer depends on a clock.
//
// A node that has sent and received only claims for 2 s is idle, and skips 4 of 5 ticks. Each batch
// says how many ticks its sender skips next, and the recipient adds them to the timeout.
//
// # Old disks
//
// A journal position is a node's incarnation, its boot, and the last durable journal record with Raft state.
// Every batch carries the sender's journal position, and each peer keeps the highest one. A peer ignores the
// messages of a new boot until that boot has found the peer's journal position in its own history; a node that
// does not find it fails with ErrRolledBack. A restarted replica takes part only after all other
// voters have reported their state, or, after 300 ms, its leader or two voters. It then never votes
// for a log that is behind a live voter's report, nor in a term that the report had reached. A voter
// that cannot read the payload of an uncommitted entry withdraws that part of its reports.
//
// While only three voters of a group are live, a node also keeps its position on a capacity disk (rollback_marker.go).
// An uncommitted entry is acknowledged only once the journal would tell damage to it from a torn write.
//
// Assumed otherwise: a node on an old disk reaches, within those 300 ms, one peer that heard from it after
// the copy was taken, and that peer has not lost the journal position (positions are durable within 2 s). If not,
// the old disk counts as one of the two tolerated failures, and the reports of the other voters
// protect committed entries. A node remembers its last 1024 boots.
//
// # Formats
//
// Every format starts with its version. They are described at their encoders: batches in
// message.go, journal records in record.go, store records in descriptor.go, boots in journal_position.go.
package replication
