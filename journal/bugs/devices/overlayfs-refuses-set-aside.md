# A node exited when it had to set its state aside on an overlayfs

- **Found by** a tester, a model.
- **Symptom and cause.** With `state/` in the lower layer, the rename of that directory failed with `EXDEV` at every start.
- **Fix.** The node then moves the files one by one into `set-aside-incomplete/`, and renames that. The next start continues an interrupted move.
- **Test.** `TestStateInALowerLayerIsSetAside`, which fails each rename in turn. On a real overlayfs, d058243f exited and the fix rejoined.
- **Cost.** The overlayfs copies each file to its upper layer.
