# The subtests of `TestFollow` saturated their control group

- **Found by:** one run of CI. A `backup reset` timed out, and the control leader logged "did not commit in time" for 30 s.
- **Cause, inferred from that log:** the test has grown to over 40 subtests on one pair of clusters, of which 32 ran at once. Each follower saves its progress after every short round,
  and the control group commits one change at a time, now with two syncs in a new journal.
- **Change:** ten subtests run at a time. No subtest has changed. Nobody else has reviewed this.
- **Open:** the number of followers that one control group sustains is not measured, and their saves can delay an operator's command.
