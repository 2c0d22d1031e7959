# `health` was `unavailable` if only `status` missed a leader (row 28)

- **Found by** the project's own measurements on 600 nodes.
- **Cause.** A shard without a report counted as one without a leader.
- **Fix.** Each node reports the leaders that it follows and hears. A silent leader with two such voters makes the health `degraded`, with 0 survivable failures and unknown totals.
- **Test.** `TestHealthIsNotUnavailableIfOnlyStatusMissesALeader`.
- **Cost.** Unreadable data in that shard is not shown until its leader answers. Followers of an earlier release do not count.
