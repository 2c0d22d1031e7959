# A dataset kept an outdated rank, and ranks got too few tiles or the same ones

- **Found by** the clients tester, a model, in two forms. After `destroy_process_group`, a test on one device got half of the tiles. Persistent workers that had started before the group gave each rank all of them.
- **Cause.** Each process kept the last rank that it had seen, and a worker saw only the group at its start.
- **Fix.** `GroupRank`: the process that owns a dataset writes its current rank, or none, to shared memory, and its workers read it at each iteration.
  Under Lightning, a loader raises if it divides its epoch between another number of ranks than the `Trainer` has, as when `torchrun` has set `WORLD_SIZE`.
- **Failed on the way.** A spawned rank first used its parent's memory until it had a group, so the workers that it had started by then never saw its rank.
- **Cost.** One more block of shared memory for each dataset. A one-device `Trainer` that is meant to read one rank's share needs `rank` and `world_size`.
- **Not covered.** The persistent workers of a plain `DataLoader` learn of a new group at the next `set_epoch`, which such a loader needs before each epoch.
- **Tests.** `test_workers_follow_start_and_end_of_process_group`, `test_trainer_with_another_world_size_is_refused`.
