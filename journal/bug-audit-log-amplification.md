# The audit log takes a load of tiny tiles past 2.0x (open)

- **Found by:** the stress tester, a model.
- **Showed as:** 2.07 to 2.09x for 200-byte tiles with one directory each.
- **Cause:** audit batches are sealed like tiles, and earn write budget.
- **Fix:** none, and none was tried. It needs smaller records and another rule in `Apply`, so a new feature level.
- **Test:** `TestAuditRecordsStayWithinTheAmplificationLimit`, expected to fail.
