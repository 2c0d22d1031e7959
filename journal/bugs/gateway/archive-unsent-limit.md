# With tcp_notsent_lowat, a killed gateway cut archives inside a header

- **Cause:** the kernel then takes less of a write than the send buffer has space for.
- **Fix:** an archive response overrides the setting on its socket. `archive=tar.gz` also covers cuts by a network or a proxy.
- **Measured:** of 7,202 cuts of a gzip archive, `tarfile` accepted an incomplete one 1,265 times in the mode `r|gz`, and never with `r:gz` or through `gzip.open`. GNU tar accepted none of every seventh.
- **Tests:** `TestKilledGatewayCutsAnArchiveWhereTarFails`, `TestEveryCutOfAGzipArchiveIsDetected`.
