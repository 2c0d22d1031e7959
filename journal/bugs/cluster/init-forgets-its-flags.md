# `init --no-wait` forgot the settings of the cluster

- **Found by** a tester, a model, as a lead.
- **Symptom.** After `init --no-wait --shards 3 --chunk-size 256KiB`, a plain `init` founded a cluster with 40 shards and chunks of 2 MiB.
- **Cause.** Only the seeds were saved.
- **Fix.** `init.json` in the authority's directory keeps the four flags. A later flag overrides it.
- **Test.** `TestRepeatedInitKeepsTheSettingsOfTheFirst`.
- **Cost.** None.
