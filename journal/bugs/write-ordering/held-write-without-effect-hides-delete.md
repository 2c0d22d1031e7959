# A held DELETE of an absent key let a held PUT undo a later DELETE

- **Found by** a fixer, a model, by reading.
- **Showed as** deleted tiles that returned when a proxy released a DELETE and a PUT that it had held for 5 s: 10 of 10 on processes of e5ba713 and of 05024d1, and none with the fix.
- **Cause.** A delayed write was compared only with the last change of its key, and the one that started last. If those came from the same clock or connection, they had passed the same check.
  But a write without effect skips the check, and is still logged.
- **Fix.** The comparison continues back to the last change that has replaced the record.
- **Test.** `TestHeldWriteWithoutEffectDoesNotHideDelete`.
- **Cost.** A delayed write reads the logged changes of its key that had no effect.
- **The same in a summary.** After two generations of the key log, the last change of a connection stood for its earlier ones, even for another key of the locality. A change that has overtaken it now counts as another call's
  (`TestSummarizedHeldWriteDoesNotHideDelete`). This was not run on processes.
