# Refusals can outlast a pause near saturation (open)

- **Found by** the testers of version 3, who are models (O23). One of three storms of gets on version 4 still took 14 s.
- **A model.** In `gateway_backlog_test.go`, a storm ends within 5 s even at 95% of the capacity, and also if late puts cost twice as much. So the price of refusals does not explain it.
  It never ends if a put from a short queue costs 40% more, as [small batches do](../../decisions/overload.md#a-limit-that-starts-sooner), and the load is 85%. The gateway refuses what has waited for 80 ms, each such refusal prolongs the shedding, and the queue never regains the length that the load needs.
  That is `TestKnownBugRetryStormLastsIfOnlyLongQueuesSustainTheLoad`. **That real nodes fail this way is a hypothesis.**
- **Attempt.** Only callers that have really left prolonged the shedding. The model's storms then ended after 2.4 and 2.8 s.
- **Why it was withdrawn.** No gain could be shown on processes: after [the pacing of reads](reads-fill-the-run-queue.md), two storms of gets at 85% on two cores ended after 7 and 6 s without it.
  Under a lasting overload it would, by reading, let the queue grow to the callers' timeout again and again.
