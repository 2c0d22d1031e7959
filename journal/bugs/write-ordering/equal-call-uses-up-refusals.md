# A retry undid a later put after another caller's equal call

- **Found by** the history checker on 6105d753, run by a model. A fixer, a model, then showed it on d058243f with the real AWS CLI and rclone.
- **Showed as:** caller A's `DELETE k` was applied, and its response was lost. After a put of `k`, caller B sent an equal `DELETE k`, whose attempts were all refused. A's retry was then applied, and deleted an acknowledged tile.
  Without B, it was refused.
- **Cause.** The refusals were counted for a request's digest, not for a caller. Each earlier patch added to that count, but any number of other callers can use up any count.
- **Fix.** One rule: a request is no retry of a probably lost response once *its own connection* has been refused as often as that caller had attempts left. Other callers cannot add to that, and nothing has to be summed.
  The first version took a lower-case `host` for HAProxy, but the CRT client sends that itself, and so kept the shared count (`TestCRTClientIsNotTakenForAProxy`).
- **Tests.** `TestRetriesOfEqualCallsUndoNoLaterWrite`, and `check_equal_call` in `check_retries.py`. Both fail on d058243f.

## The property test

It models one key, its leader, and callers with the defaults of four clients. Each row has 4,800 calls. A call fails if it uses up its attempts, which every true retry of a changed key must.

| Callers and faults | Undone writes before | After | Failed calls before | After |
|---|---|---|---|---|
| One, with one connection or many | 0 | 0 | 0 | 0 |
| One, crashes of gateways | 0 | 0 | 87 | 0 |
| Three | 0 | 0 | 29 | 29 |
| Three, 2% of the responses lost | 4 | 0 | 46 | 58 |
| Three, crashes | 0 | 0 | 166 | 25 |
| Two, 30% lost | 65 | 0 | 1,311 | 1,041 |
| Four, also new leaders, interrupted callers and changing connections | 21 | 0 | 661 | 959 |

## Copies of the response log

A command that changes connections never meets the rule, and rclone's delete has too few attempts. After a gateway's crash, every last response of a connection is in doubt, so they would fail for 20 minutes.
A gateway therefore copies its response log to two other nodes each second. That also ends the failures after a crash that the earlier rule had.

Six local nodes. Each client uploaded and deleted the same 120 tiles repeatedly, or one tile with curl. The table has the commands that failed, and the slowest one.

| Case | d058243f | Now |
|---|---|---|
| No fault: direct, `haproxy.cfg`, `haproxy-affinity.cfg` | Only the last was run: 0 of 30 | 0 of 90 |
| No fault, HAProxy's default HTTP mode | 2 of 6 of rclone; s5cmd 58 s | 2 of 6 of rclone; s5cmd 55 s |
| The gateway is killed, and stays down | 3 of 4 of rclone, 1 of 4 of s5cmd; over 100 s | 0 of 20; 5 s |
| It is killed and restarted | Not run | 0 of 20; 5 s |
| The next node is killed too | 0 of 4 of the recursive CLI | With one holder, 4 of 4 of the recursive CLI. With two, 0 of 16. |

- **Cost.** Two small RPCs a second while such clients write, and two in 10 s for 20 minutes afterwards. The response file has version 3.
  After a loss without a FIN or a reset, or the crash of a gateway and both holders, a changed key refuses the equal call of a command with many connections for up to 20 minutes. `aws s3 rm KEY` and `rclone --retries 4` passed.

## An interrupted command

A tester, a model, showed that the first version broke ordinary use: after Ctrl-C, a delete of the partial slide and the same `s5cmd cp` or `rclone copy`, a few tiles failed in each run for 20 minutes.
The responses in flight at the signal are lost, and those commands change connections.

A caller that has ended its connection knows of the loss, so its retries end within its backoffs. The rule now lasts only that long after a FIN or a reset, and the shared count runs beside it.
A command that ends within those 70 s can still fail, where d058243f succeeded: restarted after 3 s, s5cmd failed once and rclone twice. After 70 s both passed (`TestCommandWithManyConnectionsPassesAfterTheBackoffsOfAnInterruptedOne`). The response file has version 4.
The model's s5cmd had backoffs of up to 100 s, and now has the real 60 s. It then still undid no write, and the three rows with losses failed 55, 1,093 and 924 calls.

Ending the rule if no retry comes within seconds was not chosen: a new leader cannot know that, and s5cmd's later backoffs take 30 s.

## What remains

In X, A's response is lost, B makes two attempts, and A retries. In Y, A has ended, and B makes three. If the three requests have different connections, or one that a proxy shares, X and Y are the same input.
So either Y fails for as long as A may retry, or X loses a write. The fix lets Y fail where the gateway has evidence of a loss, or none at all, and the caller can keep a connection. In these cases Y must succeed, so X remains:

- Behind an HTTP proxy no caller can ever show one connection. `TestKnownBugEqualCallBehindAnHTTPProxyUsesUpTheRefusals` shows X.
- A connection that has closed in order before the change is how every command ends. Y is then a repeated `aws s3 cp --recursive` without any fault.
- After a reset, an outage or a caller that has missed the reset can delay the retry beyond the backoffs. Y is then a command that is repeated after Ctrl-C.
- The other libraries may open a connection for each call, and never retry.

## The checker's other violations

The checker imitates a lost response by reading it, and then resetting the connection. That shows the gateway nothing in two cases:

| Violation | Cause |
|---|---|
| The retry during a gateway's stop, and all three violations in two runs of the fix | Each first attempt went to a stopping gateway. Its response has `Connection: close`, so the checker's HTTP client had closed in order before the reset. |
| The 404 for an applied self-copy, and rclone's second put | Each began while packets were dropped. A dropped reset leaves an idle connection that has acknowledged the response. No packets were captured, so this is inferred. |

A copy of the checker drops no resets, and imitates no loss of a final response ([patch](../../measurements/history-checker-resets.patch)). Five runs of two minutes with it had no violation, one of them with partitions and pauses too.
A real caller gets there only if it gives up between its kernel's acknowledgement and its own read. The manual lists that.
