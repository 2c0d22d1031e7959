# A partly stored tar upload said "request refused" (row 23)

- **Found by** the sixth independent check, by a model.
- **Showed as** a 500 whose message began with "request refused", although tiles were stored.
- **Cause.** `describeFailure` changed the status of the last batch's refusal, and kept its text.
- **Fix.** The message says that the archive is stored in part.
- **Test.** `TestPartlyStoredArchiveIsNotCalledRefused`.
- **Cost.** None.
