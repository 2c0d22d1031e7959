# A Python write that a proxy buffered for over 30 s never succeeded

- **Found by:** the second tester of the clients' fixes, a model.
- **Showed as:** a proxy held each write for 35 s, as one that buffers a slow request body does. `put` got three 503s and raised `UnavailableError` on a healthy cluster. With 20 s, it sent its body four times.
- **Cause:** since the fix of `bug-python-held-attempt-undoes-delete.md`, the first three attempts may use only the ticket's fence, which had expired each time. `retry_timeout` ended before the fourth.
- **Fix:** a refusal that takes over 10 s ends the strict attempts.
- **Test:** `python/tests/test_buffered_writes.py`.
- **Cost:** such a body is still sent twice. After that one refusal, as after three, the call has only the protection of any abandoned write.
