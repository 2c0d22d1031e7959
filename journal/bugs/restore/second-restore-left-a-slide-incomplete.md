# A second restore left a slide incomplete

**Found by** a model tester, with random histories across an upgrade.

**Showed as** a slide that stayed `changed` after two restores, to times from before its recorded completions.

**Cause.** A zero `Slide.Completion` was taken for "never had a marker". The first restore had stored the marker without completing the slide, which leaves it zero too.

**Fix.** The leader looks up the marker's key. That costs one seek for each changed directory whose history does not reach the time.

**Test.** `TestSecondRestoreCompletesASlideAsOfATimeBeforeItsHistory`.
