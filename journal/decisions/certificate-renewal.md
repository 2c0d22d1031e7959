# Renewing certificates

**Problem.** The certificates of all founders expire together after a year, and each needed a token and a visit.

| Option | Verdict |
|---|---|
| The control group holds a signing key | No operator at all, but every SSD, a removed one included, could then issue certificates. Existing authorities also forbid intermediates. |
| Nodes ask a signing service | A new listener that must run at all times, and must refuse callers that still have the node secret and a valid certificate. |
| The authority's holder calls the nodes of the map | Chosen. A removed node is not called, and has nobody to ask. It needs a daily timer, and has half a lifetime to notice that the timer is broken. |

Signing the present key again would replace one file only. But the first key has traveled in a join token, and would stay valid for ever. So the node makes a new
key, and two files change. The key file is written first and has the certificate too, which makes that one rename the commit.

Keeping the new pair on the SSD would have left `/etc` read-only. But a replaced SSD would then fall back to a certificate that expired years ago.

`TestRenewalKeepsShortCertificatesValidWithoutARestart` runs real processes on certificates of 20 s, with new connections in every round.
