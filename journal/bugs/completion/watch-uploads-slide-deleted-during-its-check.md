# A restarted `upload --watch` sent a slide again that was deleted while it verified it

- **Found by** a tester (a model), without a fault.
- **Cause:** Only the first comparison decided whether a slide was deleted. The upload compared again, and sent what was absent by then.
- **Fix:** Any comparison that finds a file of the history absent fails the attempt. The next one, a minute later, skips the slide as deleted.
- **Test:** `TestWatchDoesNotUploadASlideThatIsDeletedDuringItsVerification`.
