# Baseline

The baseline is commit 8700b237521fc1c4d3a9a5ff848543d6cce3dc57: the first that takes in a slide, seals it,
serves it back after power loss and after two nodes are destroyed, and runs the peak mix. Later
versions are measured against it.

The figures are of commit 1d92704c9c78, a few minutes earlier and before any speed work: 12 unthrottled
nodes on a quiet 32-core machine, three runs of 4 to 6 s, alternating with SeaweedFS 4.18. The third
round had a contended host. "Independent driver" is a separate closed-loop program with 512 connections.

| Operations per second | Stripeseal | SeaweedFS |
|---|---|---|
| S3 PUT, independent driver | 43,900, 41,200, 30,100 | 6,000, 7,400, 7,000 |
| S3 GET, independent driver | 34,400, 73,700, 70,500 | 27,400, 27,800, 21,900 |
| S3 peak mix | 65,900, 69,300, 59,900 | 15,500, 16,400, 12,900 |
| Staged batch put; SeaweedFS native put | 51,200, 66,100, 75,800 | 16,800, 21,900, 17,700 |
| Direct seal | 59,500, 56,000, 75,400 | |
| Warm batch get; SeaweedFS native get | 660,000, 641,000, 105,000 | 89,400, 91,600, 70,100 |
| Peak mix with direct seal, closed loop | 266,000, 142,000, 159,000 | |

A pyramid of 3,597 files from `vips dzsave` went in through rclone with `--volatile-writes --shards 12
--chunk-size 128KiB`, 96% of it sealed. It came back identical, again after SIGKILL of every node, and
again with each of four pairs of nodes destroyed.
