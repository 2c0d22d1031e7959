# A restore completed a slide that another writer had changed meanwhile

**Found by** reading the code. A test that writes just before the marker's request showed it.

**Cause.** The marker's fence guards only against changes after its own request starts. A write between the restore of its key and that request was completed with the rest.

**Fix.** After the fence, the leader scans the slide's entries and versions for the traces of a foreign write, and compares those keys with their past state. If one differs, the marker completes nothing.

**Rejected.** A dry run by the client leaves a gap before the fence. A whole plan in the marker's request would read every page of the slide.

**Cost and limits.** One more scan of the index for each completed slide, of up to 2^20 entries and versions (not timed). The parts of a slide in other shards are not scanned.
The other writer's own marker can still complete a slide of which the restore has reverted a part.

**Test.** `TestRestoreCompletesNoSlideThatAnotherClientHasChanged`.
