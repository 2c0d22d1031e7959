# A retry of the AWS CLI deleted a later tile

- **Found by** a tester, a model, with a relay that loses one response. `aws s3 rm` deleted the old tile and then the new one.
- **Cause.** The manual said that the CLI sends an invocation ID. Recorded requests show otherwise: the CLI 2.34.24 and s5cmd send none (2.36.47 does), and rclone sends a new one with each attempt of a put.

## What cannot be told apart

X: a call is applied, its response is lost, the key changes, and the call is retried. Y: the response arrives, the key changes, and a second process makes the same call.
The gateway gets the same bytes in both, so it must refuse Y's first attempt. But it need not refuse Y's call: a client with N attempts has at most N − 1 left in X, and N in Y.
The leader refuses N − 1 equal requests with 500, and applies the next. No answer can make X succeed, because that answer would acknowledge Y without effect.

## Keeping refusals rare

| Option | Result |
|---|---|
| Refuse every equal write of a changed key | Uploading a deleted slide again would take three attempts for each tile. By its source, the CLI's retry quota ends after about 100 such calls. Not built. |
| Refuse only if the gateway has seen the connection fail | The tester's relay reads the response and closes in order, as a finished process does. |
| The gateway tells the leader of a doubtful response | The retry can arrive first, and a dead gateway tells nothing. |
| **The leader asks the gateway** | Chosen. A further request on the connection confirms a response, so only the last write of each connection is in doubt. No answer means doubt. |
| Tell processes apart by the random order of the features in the CLI's `User-Agent` | One changed character between attempts would lose a tile. |

s5cmd needs about 45 s for 11 attempts, by its backoff. For it and rclone, a response therefore also counts as delivered if its connection was closed in order before the key changed,
or is open and has acknowledged it. Without a proxy that is exact, since a close with unread input sends a reset.

Two first guesses were wrong. A gateway forgot an orderly close after 5 s, so a new leader applied one of s5cmd's later attempts; a query now keeps the entry.
The close was compared with the key's last change, so a second change hid the first.

The tester of this fix, a model, found three more mistakes:

| Mistake | Fix | Test |
|---|---|---|
| Only the newest write with a digest was examined, so a second process's equal call hid the lost response. | Each is examined, and an applied call starts a new count. | `TestLaterRequestOfAConnectionConfirmsOnlyItsOwnResponses` |
| After a gateway's restart, `aws s3 sync` stored 90 of 400 deleted tiles, and ran out of its retry quota. So it did behind HAProxy's `http-server-close`. | The saved log; without it, a later write of the same connection in the history. `Connection: close` counts as a proxy. | The same, and `TestDeliveredResponsesAreKnownAfterAnOrderlyRestart` |
| A leader of version 3.0 ignores the digest, so pyarrow's retry had no identity during an upgrade. | At level 3 the ID is sent too, and logged in the short form that both releases find. | `TestRetryFindsAnAttemptOfTheOtherReleaseBeforeFinalization` |

## Ordinary writes that fail

Five local nodes on a shared machine, without a fault. The CLI, s5cmd and rclone each uploaded and deleted the same 2,000 tiles in 100 slides three times, and all 18 commands succeeded.
Eight threads with s5cmd's `User-Agent` and no retries then put and deleted four keys for 5 s:

| Connections | Deletes that got 500 |
|---|---|
| Reused, first version | 572 of 2,290 |
| Reused, once the gateway waits up to 200 ms for a response in flight | 0 of 1,988 |
| One for each request, which none of these clients does | 823 of 1,544 |
| Either kind, with another `User-Agent` | 0 |

The third row is why the rule does not apply to every client without an ID: one that does not retry would see those errors.
A presigned request is therefore in doubt only after a failure of its connection, and only one copy is refused.
That rule would also suit an immediate copy with a header signature, but would add 16 bytes and a lookup to every such write. It was not built.

- **Cost.** 16 bytes for each write of these clients. A second CLI process that repeats the last call of an earlier one, after a change of its key and within 5 minutes, needs three attempts.
  While a gateway is down, and after its crash, that holds for the last write of each connection to each shard, and for s5cmd and rclone too.
  One such put of rclone took 48 s after an orderly restart, so a stopping gateway now saves its log.
- **Not covered.** The list in [Write ordering](../../../docs/write-ordering.md#retries-without-a-unique-id).
- **Tests.** `TestUnmarkedRetryUndoesNothingAndASecondCallSucceeds`, `checkUnmarkedCalls`, and `test/clients/check_retries.py`.

## Unknown clients, buckets and extra attempts

The fixer of writes, a model, took these from the list of limits. A tester, a model, found the last three rows at c9ba4a74, with the real clients.

| How it showed | Fix | Test |
|---|---|---|
| The retry of `curl --retry` undid a later write. | Libraries that can retry have a digest, and their response is in doubt only with evidence of a loss. Only curl was run; the other names are from memory. | `curl` in `check_retries.py` |
| The retry of `aws s3 rb` deleted a later bucket. That of a lifecycle rule replaced a later one. | The control leader keeps digests too, and shares package `retries` with the shards. A new leader has the last 256 from the stored request IDs. | `TestUnmarkedRetryOfABucketChangeUndoesNothing` |
| `AWS_MAX_ATTEMPTS=5` undid a later write with its fourth attempt. | If the gateway has seen the caller wait, attempts on one connection are refused up to 30. A repeated command has a new connection. | `raised-aws` in `check_retries.py` |
| `haproxy-affinity.cfg` hid a lost response: 8 of 9 retries undid a delete. | Writes without an ID have a backend with `http-reuse never`: 0 of 6 for the CLI and s5cmd, and 1 or 2 of 3 for an unknown client. | `check_writes_without_an_id` |
| rclone retried after its timeout of exactly 5 minutes, which was the window. | The window is 20 minutes, a series of refusals outlasts it, and a gateway remembers the connections that it has closed as idle. | `TestSeriesOfRefusalsOutlastsTheRetryDelay`; the tester's script |
| Two equal CLI calls lost their responses, and shared two refusals. | The attempts of the callers that were waiting at the change add up. | `TestRefusalsCoverTheAttemptsThatTheWaitingCallersHaveLeft` |
| rclone's copy got its first result, found the later content, deleted it as corrupted, and copied again. | Its copies and completions have a digest without the upload ID. | `rclone-copy` and `rclone-multipart` in `check_retries.py` |

What failed on the way:

- **A digest for every client,** in 7243a8aa. It stopped every retry that was tried, but `TestRunFaults` failed: its callers never retry, and delete contended keys. 416 of their requests got 500, also between the faults,
  where the guarantees allow none. So the rule needs a `User-Agent` that can retry. "Unknown client" below, and in the code, means such a library, whose number of attempts is unknown.
- **Any reset as evidence, for unknown clients.** HAProxy resets the connections that it no longer needs. With one connection for each call, 16 of 48 ordinary puts and deletes got 500 behind the new backend.
  Behind a default HTTP configuration, 18 of 48 did with 2 s of doubt, and 9 with none. A reset now counts only after the key's change, and not behind an HTTP proxy, which the lower case of `host` shows too. 0 of 48 then failed on each of five routes.
- **An open, idle connection as a sign of a waiting caller.** A second call then failed beside any running command, which `checkUnmarkedCalls` forbids.
- **500 for rclone's copies.** It had not given up after ten minutes, so a second call would have taken longer. It does not retry 508.
- **Adding up all responses in doubt,** by reasoning: the last call of each CLI process is in doubt, so the third repetition of a command would fail.

`TestUnmarkedRetryUndoesNothingAndASecondCallSucceeds` required that the third request is applied after two calls in doubt, which is the bug of the shared refusals. It now requires two refusals for one call, and four for two.

**Cost.** An unknown client's write takes 16 more bytes in the history, and its failed conditions ask the leader. At 3,000 puts a second on five nodes of a busy machine, two alternating runs took 26.7 and 30.1 s of CPU before, and 30.9 and 26.3 s after.
Eight threads that raced on four keys without retries had no error in 3,432 requests with reused connections, nor in 1,834 without. The refusals after a fault are in [Write ordering](../../../docs/write-ordering.md#retries-without-a-unique-id).

The tester of these fixes, a model, found two more with the real clients:

| How it showed | Cause and fix | Test |
|---|---|---|
| After an outage of 150 s, rclone's retry of a delete removed a later put. | rclone repeats a failed SDK call under a new ID. All its calls but the steps of an upload now have a digest, with one refusal for that repetition and two for its passes. A second call in doubt therefore fails once. | `TestRcloneHasADigestUnlessItsWriteIsAStepOfAnUpload`; the tester's script |
| After a crash of an idle gateway, 6 of 12 repeated CLI commands failed: a regression of the sum above. After an orderly restart, s5cmd took 50 s. | Only calls that repeat each other add up, and not if the gateway has gone on after them. A leader remembers ended connections. The response file, now version 2, has their times. | `TestCrashOfAGatewayDoesNotAddUpEarlierCalls`, `TestSettledResponseStaysSettledAfter...` |

That tester then found that the digest removed rclone's protection during an upgrade, since a leader of version 3.0 knows only IDs: 12 of 12 later puts were lost.
Below level 4 these calls keep their IDs (`TestRcloneKeepsItsIDsUntilTheFinalization`). It also showed the cost of the fourth attempt: after a gateway's crash, an `rclone delete` of tiles that it had deleted before failed once.
That stays, because with three the retry after a long outage would delete a later tile.

Its last find was two equal calls whose connections were reset before the change, and which shared two refusals: 20 of 20 puts were lost. A reset now adds its caller's attempts, unless `Via`, `X-Forwarded-For` or a close shows an HTTP proxy.
Behind a proxy that shows nothing and resets its connections, a command can therefore fail once after several equal ones.
An orderly close does not, since that is also the input of a command that is run twice. `TestRefusalsCoverTheAttemptsThatTheWaitingCallersHaveLeft` has the case.

Its checker also showed that a response with `Connection: close`, as from a stopping gateway, counted as delivered without an acknowledgement. The gateway now waits up to 200 ms for that before it closes.
With its packets dropped, 20 of 20 later puts were lost before, and none after. `TestFinalResponseIsDeliveredOnlyIfItIsAcknowledged` drops them with a socket filter.

The sums above now apply only where connections identify no caller. Elsewhere [each connection has its own count](equal-call-uses-up-refusals.md).

## What remains

Each proof has two runs in which all nodes get the same bytes at the same times. In X the request is a retry, and must not be applied. In Y it is a new call.
`TestKnownBugRetryOfAnUnrecognizedClientUndoesADelete` and `TestKnownBugExtraAttemptAfterAGatewayFailureUndoesADelete` show the first two.

- **Any other client.** A delete is applied, its gateway dies, the key is put, and an equal delete arrives. In X that is the retry. In Y the first caller has given up, and another one deletes, as in `TestRunFaults`.
  X forbids applying it, and Y forbids an error, since only one machine has failed, and forbids a success without effect. So one guarantee must yield, and only a sign of a retrying client says which.
- **More attempts.** Let a server apply the Nth equal request after a response in doubt, for any N. Y needs some such N, or a call could never be repeated. In X the client has N + 1 attempts and opens a connection for each,
  as it does when its gateway has died; in Y it has one attempt, and is run N times. Nothing in a request of these clients numbers it. So only the choice of N is left, and each further refusal fails one more ordinary command.
- **A proxy that loses the response.** It acknowledges the response and then reuses or closes the connection, in X as in Y. The gateway would have to doubt every response. That was measured above: 823 of 1,544 deletes got 500 for only the last response of each connection.
- **Other callers use up the refusals of an unknown client.** In X, ten requests are new calls and the eleventh is the retry. In Y, ten are the retries and the eleventh is a new call. Starting a new count after each applied call, as for known clients, is safe,
  but by that rule ten of eleven equal calls of a client without retries fail for 20 minutes after one timeout.
