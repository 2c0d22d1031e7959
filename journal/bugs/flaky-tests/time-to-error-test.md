# Two new tests with wall-clock limits failed now and then

Found by the tester of the stability fixes, a model. The product is unchanged.

- `TestRequestsFailInTimeBeyondTolerance` allowed every request 10 s, twice the default timeout. But a write's timeout grows by 1 s for each MB, and the workload starts
  batches of 5.0 and 5.5 MB about 0.6 s before the kill. On two busy cores, a batch of 2.8 MB took 11.6 s, in 1 of 4 runs. Each request now gets twice its own timeout.
- `TestTimeoutOfAClientExcludesTransfers` failed in 2 of 36 runs with the race detector on a busy machine. The inferred cause is the processor time for 24 MiB, against a timeout of 1 s.
  It now sends 8 MiB with a timeout of 4 s, and each direction takes over 5 s. It passed 58 of 58 such runs, and fails if either direction counts towards the timeout.
  Pinned to one overloaded core, it still failed in 3 of 6 runs, and the earlier form in 6 of 6.
