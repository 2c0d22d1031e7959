# Sector stamps

**Problem.** Each group commit synced twice: the frame, and then the manifest ([why](../bugs/devices/damaged-last-frame.md)). A sector that was never written and one
that was destroyed could have the same bytes. The second write cost 0.8 journal bytes for each byte at the peak share, and 3.6 at 5% of it.

## The design

- Each 512-byte sector ends with its extent's generation and a checksum. A sector of another generation proves that a sync never returned. Anything else is damage.
- In the first use of a file the proof is a hole. A probe at each creation checks that the file system shows single blocks as holes. If not, the manifest confirms each commit, as before.
- A copy need not keep holes, so frames have a hash of the file's identity. In a copy, a block of zeros counts as a hole. After a clean stop no proof is required.
- The first frame of an extent is still confirmed, so a lost file is detected.
- A start overwrites the sectors of a torn frame with blank stamps, or they would pass for those of the next frame.
- Free extents stay while payloads arrive. They were removed after 10 s, so most frames went to new files, whose syncs also write the file system's journal.

| Option | Why not |
|---|---|
| Prewrite each extent with stamps | It doubles the journal's bytes until extents are recycled: for minutes at the peak share, and for hours at low rates. |
| Confirm frames in new files, and use stamps only in recycled ones | The same period would gain nothing. |
| Require no proof at all in a copy (the first draft) | Any damage in the last second passed for a torn write there. Now only a whole block of zeros does. |
| That rule without a blank block at the start (the second draft) | By reading: a torn write over a filled hole leaves no older stamp, and gave `ErrCorrupt`. |

## Holes and zeros

The first version took a hole, or zeros in a copy, for an unfinished write in *any* extent. So such damage in the second before a crash lost an acknowledged frame silently, for the whole life of a node.

**The rule now: in a recycled file, only an older stamp is a proof.** A frame whose blocks, and the block after them, already have stamps says so in its header (`overwriteFileID`). Any other frame of a recycled file is
confirmed by the manifest. That needs no new field, and removed `isSingleUse`: every stamped file can be recycled, also in a copy or on a file system without holes.
A frame that a stopping node writes has no proof either, and was not confirmed if its predecessor had one. It is now.

**What remains is the first use of a file, and no reader can close it.** Before the write, the frame's blocks are holes. Punching them restores the same bytes and the same allocation, so `Open` has the input of a
power failure before the write, after which it must start. That is a lost sync, which the guarantees count as a failed machine. A copy may turn holes into zeros and zeros into holes, so the same holds for it.

**No acknowledged write is lost within two failures.** Let a machine count as failed if it has such damage, or does not answer.

1. Each acknowledgement carries the sender's journal position. If a peer that got it is still running, or has saved it, the damaged node fails with `ErrRolledBack` before it votes. So silence also needs a crash of all those peers.
2. A committed entry is on at least three voters, so an intact one, H, answers. Every damaged voter has restarted, and so asks all voters for their last entry before it votes.
   It then refuses each candidate that is behind H (`mayVoteFor`). Intact holders refuse it by Raft's rule. At most two voters are not holders, which is no quorum.
3. Its payload had three copies, or k+2 fragments, so it can still be read, and a candidate never removes an entry that it can decode.

H must answer within 300 ms of the damaged voter's start, or it is a third failure. `TestHoleForTheLastFrameCountsAsOneOfTwoFailures` runs step 2 and 3 after a power failure of all machines.

| Option for the first use | Why not |
|---|---|
| A replica with such a tail waits for three reports, like a copy | Every crash in a new file leaves that tail. After a power failure that destroys two machines, the other three would never vote. It also does not help if all holders are damaged. |
| The file grows with each frame, so that its size is the witness | It moves the blind spot from a hole to a truncation. Any single write has an inverse. |
| Confirm or prewrite, as in the first table | It closes the case, at the second write's cost until the journal has grown to its working size. To choose it, make `createFile` skip `probeHoles`. |

A search of the disk for purged bytes misses a pattern that a stamp divides. A copy *into* the same inodes that fills holes, after a crash, makes the node set its state aside.

**Tests.** The journal's crash model with torn sectors, eight kinds of damage to the last frame, a real file on ext4 and tmpfs, and the random simulation. The planted bugs are
`damaged-frame-passes-for-torn`, `older-stamp-ignored` and `hole-in-recycled-extent-passes-for-torn`. An independent check cut the power of ext4, XFS and btrfs 42 times under load: nothing was lost, and no state was set aside.

**Gain by itself.** Six throttled RAM-backed nodes at 5% of the peak share, one simultaneous pair on a loaded machine: journals write 4.61 bytes for each byte instead of 8.37, with 5.1 syncs for each put instead of 9.8.
At the peak share they write about 2.1 instead of 2.95.

## A torn move is no stamped block

A review of the rule for recycled files found a false `ErrCorrupt` on an undamaged disk. A power failure tears a move frame in a new file. When that file was recycled, its holes counted as stamped,
because the stamped size came from the scanned write offset. A second crash with the log's end in such a hole then had no proof. The stamped size now grows only with frames that this process has completed.
