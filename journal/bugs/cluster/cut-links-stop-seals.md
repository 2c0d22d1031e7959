# Broken links between live nodes stopped seals, and then all puts

- **Found by** the tester of the core, a model.
- **How it showed.** With one link of five nodes cut, or one node of seven cut from a small rack, puts got 503 once the journals were full, also through nodes without a fault. Killing those nodes did no harm.
- **Cause.** The width of a stripe and its rack limit follow the map, in which all nodes were up. A leader thus needed a node that it could not reach, and only reads had a relay. Its staged tiles filled the journals that other shards share.
- **Fix.** If a background stripe needs a node whose probe finds no path, it probes through a random other node, and sends the chunk that way until the node answers directly. The response still names its sender.
- **Rejected on paper.** Lifting the rack limit gives up the rack guarantee, and does not help five nodes. Moving the leadership needs a voter with all its links, and the balancer would move it back.
- **Test.** `TestSealsContinueAcrossCutLinks`. The tester's script puts 768 MB without an error, with racks and with five nodes.
- **Cost.** A seal that needs a dead node, which is still up in the map, fails after two probes instead of one. A relay of version 3 refuses writes.
- **Not covered.** Direct seals are staged instead. Repairs, frees and surveys wait for the link, so the health is `degraded` meanwhile.
  The tester also saw a gateway refuse a shard of which it reached only two replicas, both cut from the leader: only replicas relay requests. That was not changed (`TestKnownBugOnlyReplicasRelayRequests`).

## Links that lose only large packets

- **Found by** the same tester, after that fix: with a wrong MTU between two racks, puts still got 503.
- **Cause.** The small probe passed, so no relay was chosen, and each direct answer ended one.
- **Fix.** A second lost chunk, which was sent after the node had answered again, requires a relay for a minute. A relay that loses a chunk is replaced.
- **Test.** The variants with large bodies fail on seeds 1 to 3 without it, and pass on 1 to 4. The tester's script put 1,408 MB without an error in two of two runs, at 1.71x.
- **Cost.** One direct chunk is lost each minute for each such link. A flapping node can get its chunks through a relay for that long.
