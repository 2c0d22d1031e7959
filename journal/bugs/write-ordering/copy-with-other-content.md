# A proxy's copy of a CopyObject, or of an unsigned put, undid a later write

- **Found by** the clients tester, a model, with HAProxy's `retry-on empty-response`.
- **Cause.** A request counted as a copy only if the last write with its signature had its content. A CopyObject reads its source again, and another put with `UNSIGNED-PAYLOAD` in the same second has the same signature.
- **Fix.** The gateway marks a request that reads a source, and the leader then ignores the content. The history also indexes each signature with its content, so a later write hides none. Request digests use both.
- **Cost.** One more map entry at the leader for each signed write without an invocation ID. The mark needs level 3.
- **Test.** `TestCopyIsRecognizedBesideOtherContentWithItsSignature`.
