# A put that keeps an equal tile returns a time that is not stored

- **Found by** the connectors tester, a model.
- **How it showed:** A repeated put of a create-only credential returned the present time.
- **Cause:** The response has one time for all mutations.
- **Fix:** The client reads the stored time, and returns zero if it cannot.
- **Test:** `TestWriteOfEqualContent`.
- **Cost:** One head for such a put.
