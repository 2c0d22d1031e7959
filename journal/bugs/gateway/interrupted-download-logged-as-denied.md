# An interrupted download was logged as denied, without its owner

- **Found by:** the access tester, a model.
- **How it showed:** A credential was revoked after it had received 54 MiB. The log said `denied`, and `audit --credential OWNER` printed nothing.
- **Cause:** The outcome came from the request's last error, and the owner from the map at its end.
- **Fix:** A response that has started and then fails is `unknown`. A request keeps the owner from its authentication, at gateways and at leaders.
- **Test:** `TestInterruptedDownloadIsAuditedAsPossibleDisclosure` in `cmd/stripeseal`.
- **Cost:** None.
