# A revocation with an unknown outcome stored a secret key in the audit log

- **Found by:** the fleet tester, a model.
- **How it showed:** `credential revoke SECRET` during a control outage left the secret readable with the verb `audit`.
- **Cause:** The arguments of a request with an unknown outcome were recorded unvalidated.
- **Fix:** The record has the access key only if the map has it before or after the request, or its revocation has succeeded.
- **Test:** `TestUnknownOutcomeRecordsOnlyExistingAccessKey` in `internal/testing/simtest`.
- **Cost:** None.
