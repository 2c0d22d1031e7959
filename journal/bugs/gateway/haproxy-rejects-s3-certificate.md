# The HAProxy configuration rejected a browser's certificate

- **Found by:** the public-interface tester, a model.
- **How it showed:** after `s3_certificate_file` was set, no server was available.
- **Cause:** the probe verified the S3 port against the cluster's authority alone.
- **Fix:** the probe, which carries no secret, does not verify. TLS ends at the nodes, so callers do.
- **Test:** `test/clients/check_haproxy.py`.
- **Cost:** a node with an expired certificate stays in the rotation.
