# Python's first write to a new directory was refused, and a large one sealed twice

- **Found by** two testers of the clients, models.
- **Showed as** one 503 with no fault, and 2.2x to 2.5x on the capacity disks for a `put` of 32 MiB.
- **Cause:** a shard that registers a directory makes its earlier fences stale, unless it knows that no prefix delete has covered the directory. That included the ticket's.
- **Fix:** for a put of 1 MiB or more, the gateway causes the registration before it issues the ticket, by a put whose condition fails. The same case now gives 1.26x.
- **Test:** `test_large_put_in_new_directory_is_sent_once`.
- **Cost:** up to one more commit in each shard of such a request. A smaller request is still sent twice, at once, and so is one with several recently deleted directories in one shard.
