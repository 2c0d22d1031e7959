# `health` was `unavailable` for segments that were already freed

- **Found by** the operator's tester, a model.
- **Cause.** A freed segment keeps its record while one of its nodes is down. A replica that loaded its state marked every segment as needed by the last checkpoint, and so counted the freed chunks as lost.
- **Fix.** A record without keys, which only a free produces, gets no such mark.
- **Test.** `TestFreedSegmentsDoNotCountAsUnreadableAfterARestart`.
- **Not covered.** A leader that crashes between the free and that record's commit.
