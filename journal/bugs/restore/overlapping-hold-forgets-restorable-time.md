# A partly overlapping legal hold forgot the restorable time of a released one

- **Found by** the model that fixed [the wider hold](wider-hold-forgets-restorable-time.md).
- **Showed as:** after `case-1_ --partial` had replaced a hold on `case-1`, a restore of `case-1_files/` was refused as too early, although its versions were retained.
- **Cause:** a released record stayed only if one hold covered all of it, and a restore needed one hold for its whole selection. Coverage belongs to a key, not to a hold.
- **Fix (level 4):** both decide for each key or prefix of a selection. An expired record is replaced by *remainders*: released records without a name, for the parts that a later hold has taken over.
- **Rejected (not built):** keeping the whole record for any overlap, which keeps the deleted tiles of its other keys beyond their period. Inheriting a list of times, which makes the record of a wide hold as large as all narrow ones.
- **Stored form:** no new field. A remainder without `is_partial` is a single key. A build before this fix reads it as a whole name.
- **Tests:** `TestHoldsKeepEachKeyRestorableWhileTheyCoverItContinuously` compares 60 seeds of random sets, releases and pauses with a model of each key. `TestOverlappingHoldKeepsTheRestorableTimeOfAReleasedHold` runs a cluster.
