# A Python client with a slow clock could not overwrite a recent tile

- **Found by** the tester of the fixes for late writes, a model.
- **Showed as** a put that took 30 s with a clock 20 s slow, and raised `UnknownOutcomeError` with one 90 s slow.
- **Cause.** The leader judged the signature's age, although the ticket already shows that the caller waited. The delayed 503 exceeded the client's timeout.
- **Fix.** A write with a ticket is judged only by its ticket.
- **Test.** `TestWriteWithTicketSucceedsWithASlowClock`.
