# Long names stopped `upload` and Python's `delete_batch`, and `bench` ran out of files

- **Found by** the clients tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `upload` of 3,000 keys with 1,000 `&` each ended with 400. | JSON has 6 bytes for `&`, and the batch was sized for its archive. | A comparison above the gateway's 16 MiB is halved. | `TestKeysThatJSONLengthensAreUploaded` |
| `delete_batch` of 1,000 such keys got 400. | XML has 5 bytes for `&`, and only keys were counted. | A request also ends at 2 MiB. | `test_delete_batch_of_keys_that_xml_lengthens` |
| One slide whose marker's key was over 1,024 bytes ended the whole `upload`. | Only the files' keys were checked. | That slide fails before anything of it is sent. | `TestLongMarkerKeyFailsOnlyItsSlide` |
| `bench --s3` with 200,000 requests in flight ended with "too many open files" instead of its report. | With `--s3-retries`, its connections had no limit, and idle ones stayed open. | They may take three quarters of the limit of open files. | `TestS3ConnectionsLeaveFileDescriptors` |
