# TestDisksAreChangedUnderLoad failed now and then

The test was wrong in two ways, and the product in none.

- It needs a crash in mid-drain, but a drain of 400 chunks takes about a second on tmpfs, and often ended before the next poll. The test now hangs the draining disk for nine tenths
  of the time until the chunks are counted. Its assertions about the drain are the same.
- It required that both other disks receive chunks of the drain, but a drain prefers the emptier disk. The purpose was to compare counters that are not zero, so the older disk's seals are compared too.

Its cluster has five nodes, so `node check-stop` needs `--allow-staging-only`.
