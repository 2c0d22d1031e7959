# Time on a slow link still used up the Go client's timeout

- **Found by:** the clients tester, a model.
- **How it showed:** at 2 Mbit/s, one killed leader failed `PutBatch` and `OpenObject` without a second attempt. At 5 Mbit/s and without a fault,
  4 of 24 single puts and 4 of 12 batches of one client were refused.
- **Cause:** the router excluded a slow attempt only for large writes, and never an interrupted one. Any timeout refused all batches that waited for the link.
  Those held the shard's window that single puts need. And `rpc` saw no transfer once the kernel had taken the bytes.
- **Fix:** a lost connection reports its transfer time, which the router excludes, as it does slow redirects and fences of any request, up to six times.
  Only timeouts in the upload window end the wait for it. Large batches have their own window. The kernel's send queue counts as a transfer.
- **Test:** `TestInterruptedTransferIsRepeated`, `TestSmallWriteOutlastsItsWaitBehindBatches`, `TestSmallRequestsAndWaitingBatchesDoNotRefuseEachOther`,
  `TestLostConnectionReportsItsTransferTime`, `TestTimeoutOfAClientExcludesTheSendQueueOfTheKernel`.
- **Cost:** a client can have two staged windows in flight to a shard, and makes one system call per sweep for each connection with a waiting call.
- **Failed attempt:** without the send queue, 1 of 12 batches still timed out.
- **Not covered:** an interrupted write keeps its fence, which leaders remember for 30 s. A later repetition may therefore have an unknown outcome. Two attempts to show that, with a kill after 15 s and after 21 s, ended in a successful write.
