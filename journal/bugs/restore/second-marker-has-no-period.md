# A restore left an image incomplete that had been uploaded twice

- **Found by** seed 22 of `TestRandomFaults`, in a full run of CI.
- **Showed as:** a complete image got a new `.dzi` and a new marker. A restore to a time after both gave the right tiles, but left it incomplete.
- **Cause:** the slide's record had stayed complete, so its history merged the periods of both markers. The [late report](half-rewritten-image-completed.md) of the descriptor's change then ended that whole period.
- **Fix (level 4):** a further marker starts its own period.
- **Cost:** repeated markers use up the 32 periods of a history. Earlier times are then judged by the tiles' dates, as before level 4.
- **Test:** `TestLateChangeOfAPartEndsOnlyThePeriodOfAnEarlierMarker`, and that seed; both fail without the fix. No tester has attacked this fix.
