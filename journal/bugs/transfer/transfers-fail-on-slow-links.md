# `export` and `import` failed on slow links

- **Found by:** the clients tester, a model.
- **How it showed:** `export` left out a third of the files at 50 Mbit/s, and `import` stored nothing at 10 Mbit/s.
- **Cause:** timeouts ran while bytes were moving, and a socket write needed 1 MB/s. At least 128 MiB of uploads shared the link, so each arrived after its fence had been forgotten (30 s). `export` repeated nothing.
- **Fix:** a client's call timeout stops while its connection transfers frames, and a socket write needs 64 KiB in 10 s. A client limits its direct writes, each and in total, to 10 s of its link, and divides one that has provably had no effect. `export` repeats overloaded reads and refused listings.
- **Test:** `TestTimeoutOfAClientExcludesTransfers`, `TestConcurrentUploadsFinishOnASlowLink`, `TestExportRepeatsRefusedReads`.
- **Cost:** a client starts with one direct write in flight. Below about 9 Mbit/s the first 32 MiB are sent twice. A request of 4 MiB, the smallest limit, still needs about 1.2 Mbit/s.

On a busy machine the import at 10 Mbit/s still failed in 2 of 2 runs, with "peer is silent" and an unknown outcome. Probably retransmissions exceeded the silence timeout
of 0.7 s, and the second transfer then missed its timeout. A connection tolerates a silence as long as the transfer before it, up to 5 s
(`TestSilenceTimeoutGrowsWithALongTransfer`); the case then passed 3 of 3. A node that fails during a long transfer is noticed that much later.
