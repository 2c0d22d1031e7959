# `TestRecoverFromThreeLostSSDs` failed if nothing was lost

- **Found by:** the tester of intermittent failures, a model, in 1 of 10 runs of its package on a busy machine.
- **Showed as:** "0 bytes are lost, expected some of the 144000 staged bytes". Every tile was correct.
- **Cause:** the test needs a loss to check its report, but did not force one. The two survivors probably had whole copies of the last staged tiles.
- **Fix:** the test also stages one tile while the survivors are stopped. Its assertions are unchanged. It passed 24 of 24 runs.
- **Cost:** none in the product.
