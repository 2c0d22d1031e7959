# A harmless retry made a later write succeed without effect

- **Found by** the core tester, a model, with its history checker and then a script: 9 of 500 keys in a failover.
- **How it showed.** A put without a unique ID was applied, and its response was lost. Another caller's put waited for a new leader. The retry arrived first, both got 200, and the key kept the old content.
- **Cause.** A retry whose key has not changed is applied again, since that undoes nothing. It then counted as an overwrite that supersedes a waiting write. But its call had had its effect before that write began.
- **Fix.** A write that equals its key's last change, by its digest or its unique signature, supersedes only an equal write. Many writers of the same content then still finish in a few rounds.
- **Test.** `TestRepetitionSupersedesNoLaterWrite` loses 23 of 200 puts without the fix, for each kind of client. The tester's script lost none of 500 with it.
- **Cost.** The waiting write is applied later, or gets 503: 9 of those 500 did.
