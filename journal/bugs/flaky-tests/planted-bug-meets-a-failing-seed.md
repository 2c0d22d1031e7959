# The run of a planted bug met a seed that the unpatched code fails

- **Found by:** one run of CI. `gateway-limit-never-starts` happened to fail seed 9 first, since seeds run concurrently.
- **The product's failure, which is open:** at seed 9 of `TestGatewayServesItsCapacityUnderOverload`, the gateway serves 974 puts in 2 s of overload, where the test expects 1,200.
  No put is late. The other seeds from 1 to 12 pass. It is not traced, and whether 35b706de fails some seeds too is not known.
- **Change:** the script prints such a seed, and looks for another, up to four times. A planted bug still needs a seed that only the patched code fails.
  But a seed beyond a test's default ones no longer fails CI by chance. Nobody else has reviewed this.
