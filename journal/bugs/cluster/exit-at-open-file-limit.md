# Silent connections made a node exit at its limit of open files (F3)

- **Found by** the storage tester, a model (`storage/exit_at_open_file_limit`).
- **Showed** as "accept4: too many open files" and an exit, after 4,096 connections without a credential.
- **Cause:** the connection limits ignored `RLIMIT_NOFILE`, and any accept error ended the gateway. EMFILE is fatal in storage too.
- **Fix:** S3 connections, RPC handshakes and the index's open tables each get a share of the limit (`internal/base/filelimit`). The gateway retries a failed accept.
- **Test:** `TestSilentConnectionsDoNotExhaustTheOpenFileLimit`.
- **Cost:** below a limit of 32,768, a gateway holds fewer than 4,096 connections of each kind.
- **Not covered:** authenticated RPC connections, and those to `pprof_address`, have no limit.
