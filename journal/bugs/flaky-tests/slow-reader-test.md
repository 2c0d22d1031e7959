# `TestSlowReadersYieldTheirMemory` failed now and then

- **Found by:** the fixer of the status bugs, a model, in a repetition of CI's run with `-race`: "timeout waiting until the memory is free".
- **Cause:** the test took any held memory for a stalled reader. The first pipelined responses fit into the socket buffers, so both puts could pass before the reader stalled.
  Nothing then needed its memory, and it rightly kept it. With a check after each reader, that showed in 9 of 384 runs.
- **Fix:** the test waits until the reader has stalled for 250 ms, and closes it after the puts. It still fails if the pool evicts no holder.

It failed again at a load of 200, with "timeout waiting until the get has started". By reading: `stallAsyncGet` slept 100 ms, and took free memory for a finished response, although that may not have begun.
Its next request then waited behind the stalled response. It now waits until the store's handler has returned, and the response has stalled or ended.
`TestSlowReaderOfAsyncGet` failed in CI through the same helper: the response that it took for stalled still fitted into the socket, so no timeout followed. That half is now a test of its own, with 32 pipelined responses.
