# The check of DeleteObjects through Node's fetch could get a 503

- **Found by:** a CI run at a load average of about 130. One key of one request got `SlowDown`, as a delayed write.
- **Cause:** the check put the keys, signed the request in the same second, and only then started Node.js. Under load the signature was over 1.1 s old on arrival, and its date was before the puts.
  Such a request is [refused by design](../write-ordering/paused-gateway-looks-like-slow-signer.md) if one of those puts has waited at its gateway. That this one had is inferred.
- **Fix:** the check starts Node.js first, and then puts, signs and sends at once. It still requires every key to be deleted by one request.
- **Rejected:** a pause of a second before the signature. The storage tester, a model, judged it less strict, because no delete was signed in the second of its puts, and proposed the present form.
