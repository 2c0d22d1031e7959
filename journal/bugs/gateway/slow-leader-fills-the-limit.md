# A slow leader or a short stall made a gateway refuse unrelated requests

- **Found by:** the run on 600 machines, made by a model. At half the peak, gateways answered "too many requests in flight" before any loss.
- **Cause:** the run has no record of which rule started the limits, so two were changed.
  1. The limit counted all slides together. Viewers of one slide can be most of a gateway's reads, so their slow leader started the limit and filled it.
  2. A stall of 2 s with 256 requests started the strict limit of 32. A gateway there gets that many puts in 2 s, and its host withholds processors for longer.
- **Fix:** a full limit that is not strict exempts the slides whose last result, and whose waiting requests, have taken under half of the target time. A stall of up to 4 s needs 2,048 requests.
  Callers that give up still start the strict limit, however short the stall.
- **Rejected on paper:** a cap on each slide's share of the count. With a few equally overloaded slides it admits 2.5 times the limit.
- **Cost:** a hash and three atomic operations for each request. In a general overload, each of 256 groups of slides may pass the limit about once a second.
- **Tests:** `TestSlowLeaderCausesNoRefusalOfOtherSlides`, `TestExemptionsKeepTheLimitOfAnOverloadedCluster`, `TestSmallBacklogOfAShortStallIsServed`.
