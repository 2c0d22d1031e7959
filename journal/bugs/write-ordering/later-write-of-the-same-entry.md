# A retry missed a later write of the same log entry

- **Found by** a tester, a model, once in 67,761 operations of its history checker: the retry of a tar upload replaced an acknowledged one. The simulation then lost 11 of 90 puts.
- **Cause.** The write history gives all writes of one log entry one position. `findReplacement` looked only at later positions, so a key that had changed again within that entry seemed unchanged, and its retry harmless.
  A proxy's copy with a unique signature took the same path.
- **Fix.** A change at an equal position counts as later, unless its generation has it before the write.
- **Test.** `TestRetryFindsALaterWriteOfTheSameLogEntry`.
- **Cost.** A put and a delete of one entry are in different logs. The retry of the second then gets 500, although it would undo nothing.
- **Wrong guesses.** That the repetition had superseded the later write, and that a direct seal escapes the fence.
