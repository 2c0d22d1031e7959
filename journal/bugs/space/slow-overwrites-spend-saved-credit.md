# Slow overwrites spent the checkpoint credit of an earlier load

- **Found by:** a tester, a model.
- **Showed as:** after a large upload, overwrites of 1 KB/s wrote 9.5 to 12x.
- **Cause:** a shard saves credit for 32 runs, and spent one every 5 s whatever had changed. Each run takes 16 KiB, and its early seal at least 20 KiB.
- **Fix:** a run is due after 5 s only if 512 KiB were written and deleted since the last one, or nothing at all. A run after less traffic uses up the saved credit, so pauses of 2 s start at most five.
- **Test:** `TestSlowOverwritesSpendNoSavedCheckpointCredit`, five minutes at 1 KB/s: 3.54x without the fix, and 1.87x with it. `TestPacerSpendsSavedCreditOnlyWithEnoughTraffic`.
- **Cost:** below about 100 KB/s, changes wait for up to the documented 2 minutes from the start of a slow load, and not only after its first minutes.

On five processes, four minutes at 2 KB/s wrote 2.94x without the fix, and 1.77x with it.
Without earlier credit, four turnovers of random overwrites at 1, 2, 6 and 30 KB/s each wrote 1.42 to 1.79x, with a reclaim time of 10 minutes or 24 hours.

## A regression of the fix

The tester of the fix, a model, found that after eight lone deletes a load of 400 KB/s waited 20 s for its checkpoint, not 5 s: the deletes had left a debt, which was repaid first.
A run that its own traffic pays for now ignores the debt, and the wait is 4.6 s. `TestPacerInDebtStartsARunThatItsTrafficPaysFor` fails without that.

`TestRecoverFromCheckpoints` waits 60 s for a lag of 0, although a shard in debt may take 2 minutes. With up to 60 ms added to each delete, it timed out in 1 of 85 runs before the fix and
in none of 87 after it, and without that delay in none of 133. The test is unchanged.

## What stays open

The first test of this bug measures only 40 overwrites of 1 KB. One run and its seal take 96 KiB, 2.46x, and omitting them would leave those tiles out of the checkpoint.
With its reclaim time of a minute, it also includes compaction that the earlier load has paid for. It stays expected to fail, as `TestKnownBugFewOverwritesExceedTheAmplificationLimit`.
