# Concurrent steps of CI starved the clusters of the package tests

- **Found by:** two runs of `.ci/run` on a shared machine. Up to nine tests on real processes failed with timeouts, each time in the first minutes, at a load average of 250 to 580.
  The same commit passed those packages directly afterwards at a load of 100 to 150. That this is the only cause is inferred.
- **Cause:** the package tests, the race detector, the Python tests and the real clients all started their clusters at the same moment.
- **Fix:** the other steps with timeouts in real time start when the package tests have ended. The simulations fill the idle cores meanwhile. No test has changed.
