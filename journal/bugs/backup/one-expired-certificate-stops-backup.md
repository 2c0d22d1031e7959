# One gateway with an expired certificate stops the backup

- **Found by** a tester, a model.
- **How it showed:** No tile arrived in a minute. A gateway that answered 503 made rounds take 7 to 12 s.
- **Cause:** An error of the certificate was never retried, and a 503 never made an endpoint avoided.
- **Fix:** Both endpoints are avoided while another one serves.
- **Test:** `TestFaultyEndpointsAreAvoidedWhileAnotherServes`.
