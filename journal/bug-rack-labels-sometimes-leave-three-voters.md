# Three voters can still share a rack after the labeling (open)

- **Found by:** the maintenance tester's case, a model's, which labels ten nodes in racks of 3, 3, 2 and 2 and then removes a dead eleventh. The lead repeated it.
- **Showed as:** `status` showed "or any one rack". `check-stop --rack` then refused for 30 s, because a shard had, or could get, three voters there. Without that rack, 1 of 48 tiles was unreadable.
  It failed in 2 of 4 runs of the final code, and in 1 of 5 of 05024d1. One of the passing runs had that refusal too.
- **Cause:** unknown. `rackSeparator` should reorder the ring for such racks.
- **Fix and test:** none. It was found too late.
