# Sector stamps

**Problem.** Each group commit synced twice: the frame, and then the manifest ([why](../bugs/devices/damaged-last-frame.md)). A sector that was never written and one
that was destroyed could have the same bytes. The second write cost 0.8 journal bytes for each byte at the peak share, and 3.6 at 5% of it.

## The design

- Each 512-byte sector ends with its extent's generation and a checksum. A sector of another generation proves that a sync never returned. Anything else is damage.
- In a new file the proof is a hole. A probe at each creation checks that the file system shows single blocks as holes. If not, the manifest confirms each commit, as before.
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

**Weaker than the second write:** damage in the second before a crash is missed if it makes a hole, or if it zeroes a whole block and the files are then copied.
A search of the disk for purged bytes misses a pattern that a stamp divides. A copy *into* the same inodes that fills holes, after a crash, makes the node set its state aside.

**Tests.** The journal's crash model with torn sectors, eight kinds of damage to the last frame, a real file on ext4 and tmpfs, and the random simulation. The planted bugs are
`damaged-frame-passes-for-torn` and `older-stamp-ignored`. An independent check cut the power of ext4, XFS and btrfs 42 times under load: nothing was lost, and no state was set aside.

**Gain by itself.** Six throttled RAM-backed nodes at 5% of the peak share, one simultaneous pair on a loaded machine: journals write 4.61 bytes for each byte instead of 8.37, with 5.1 syncs for each put instead of 9.8.
At the peak share they write about 2.1 instead of 2.95.
