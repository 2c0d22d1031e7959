# An abandoned PUT whose body had not begun undid a delete

- **Found by** the history tester, a model, on real processes: 10 of 10 deleted tiles returned if the head arrived alone and the close was hidden.
- **Cause.** The handler took the last read for that of the head. But without `Expect: 100-continue`, the HTTP server first waits for one byte of the body.
- **Fix.** The deadline counts from the read of the request's first byte, which the server reports as a change of the connection's state.
- **Test.** `TestFirstByteOfBodyDoesNotExtendDeadline`.
- **Cost.** A request whose head or first body byte takes over 60 ms is late, and gets 503 if its key changes meanwhile.
- **With TLS,** the same tester held the rest of the first record: 6 of 6 tiles returned. The socket now follows the record framing, and dates a record by its first byte (`TestRestOfATLSRecordDoesNotExtendDeadline`).
