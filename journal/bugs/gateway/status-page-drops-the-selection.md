# The status page dropped the selection, and long names covered its figures

- **Found by:** a tester, which is a model, that used the page in a browser.
- **How it showed:** selected text, such as the cluster's ID, was deselected within 5 s. In a narrow window, a long bucket name hid all figures of its table.
- **Cause:** a refresh replaced all children of a region in which anything had changed. The first column is sticky and did not wrap, so it could be wider than the window.
- **Fix:** a refresh keeps the unchanged elements, and replaces only the characters that differ. Names wrap.
- **Rejected:** skipping the region that has the selection. Its figures would be old under a headline that says they are current.
- **Not covered:** rows are paired by index, so a selection in a row that moves is lost.
- **Cost:** none.
- **Test:** `TestStatusPageKeepsTheSelectionAndShowsFiguresBesideLongNames`, in Chromium.
