# `recover --yes` emptied a shard that its plan had refused

- **Found by:** the fleet tester, a model.
- **Showed as:** at level 1, a shard that "cannot be recovered now" continued from nothing, and 60 of 100 sealed tiles gave 404.
- **Cause:** the command approved groups with a problem too. The control step raised the level, so the second, unseen plan accepted the shard.
- **Fix:** only groups without a problem are approved, each with its kind of source, and the coordinator refuses a worse one. Since a second run would have
  emptied the shard just the same, a shard with segments restarts empty only with `--abandon-shard`. While a shard is refused, the recovered ones free nothing.
  A refused shard may still continue from a copy: set-aside state is searched only after the admission, and without that the case needed a third run.
- **Test:** `TestRecoveryEmptiesAShardWithSegmentsOnlyIfItIsAbandoned`.
- **Cost:** a shard that loses five SSDs between its first seal and its first checkpoint needs that flag.
