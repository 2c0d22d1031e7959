# The response of a scoped restore named a key outside the scope

- **Found by** reading, by a model, and reproduced in a unit test.
- **How it showed.** After 32,768 visits, `Next` of a restore or of `restore --list` was the visited key, such as `secret55311/0` for the selection `flat/a`. The commands do not print it.
- **Cause.** The scan ended at whichever key it had reached. So did the alignment to a retained block, whose first key may be unselected.
- **Fix.** At an unselected key the scan ends at the next position that could be selected, which has only that key's directory hash. It aligns only to a block whose first key is selected.
- **Test.** `TestSelectionScanNamesNoUnselectedKey`. The block's condition has none.
- **Cost.** None. The scan now skips all longer names of a flat directory in one step.
