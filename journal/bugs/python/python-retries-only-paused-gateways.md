# Retries alternated between two paused gateways

- **Found by:** the clients tester, a model.
- **Symptom:** 4 to 7 of 1,000 gets failed while three gateways served.
- **Cause:** A failed gateway was avoided for 10 s, and an attempt takes 15 s.
- **Fix:** Each attempt goes to a gateway that has failed this request least often.
- **Test:** `python/tests/test_transfers.py`: `test_retry_goes_to_untried_gateway`.
- **Cost:** None known.
