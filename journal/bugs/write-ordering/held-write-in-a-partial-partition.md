# A held write undid a later one when its transit to the leader was slow

- **Found by** the history tester's checker, a model's, when the lead repeated it on 2110bb4 at a load average of 60 to 180.
- **Showed as** 2 violations among 3,157 header-signed writes that were abandoned behind a proxy, which hid the close and held them for over 2.5 s.
  - A self-copy was sent at 85.53 s and given up at 85.67 s. A put of its key succeeded at 86.35 s. A read at 94.24 s had that put's content with the self-copy's metadata.
  - A DeleteObjects was sent at 87.76 s and given up at 87.86 s. A self-copy of its key succeeded at 87.94 s. A read at 93.96 s found no tile.
  - All six nodes had just been restarted. By the workload's timing, both writes were released at about 93 s, while their gateways were cut off from two other nodes.
- **Cause.** The leader subtracted the signature's age from `GetStartedAt`, which is an upper bound, where the check needs a lower one. The result was too late by the transit from the gateway,
  and a write that had started within that time after the signature counted as earlier. `correctSignatureAge` notices only a transit above 0.5 s.
- **Reproduced** by a fixer, a model, on processes, with the same two pairs of requests held for 6 s, and nodes that ran in turns so that a message waited for 250 ms.
  Of 20 later writes, 16 were undone on e5ba713, 13 on 05024d1, none without the pauses, and none with the fix.
- **Fix.** The gateway sends the lower bound from its reading of the leader's clock, as `Timing.SignedAfter`.
- **Test.** `TestTransitToTheLeaderDoesNotHideDeleteFromOldSignature`.
- **Cost.** About 10 bytes in a write with an old signature. A slow signer's overwrite of its own write gets one 503 while the round trip to the leader exceeds 0.5 s.
- **Tried in vain.** Converting the signature's time itself. That adds 0.1% of its age for drift, and refused the consecutive writes of a signer that is 10 minutes slow.

## The original two histories

Their checker and logs are gone, so it is not proven that they had this cause. A new workload checked 53,574 abandoned writes on e5ba713, under the same kinds of fault and a load average of about 130.
It recorded when the proxy forwarded each part of a request, and had eight violations:

- One was [a later put that waited during a pause](wait-with-a-cached-fence-looks-like-slow-signer.md).
- In seven, the overloaded proxy forwarded the start of the request late, and the later write began under 100 ms after that. This is a [documented limit](hidden-close.md), however long the body is held.
  A checker that counts the 100 ms from the caller's send reports it, so it may also explain the original histories.

With the fixes, none of 60,539 had a violation outside that limit. 389 were within it, in a run whose proxy often forwarded 100 to 300 ms late.

Reading the same code showed [a third cause](held-write-without-effect-hides-delete.md).
