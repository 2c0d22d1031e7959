# The fault harness and its checker

The list of promises and the checker were written from the product's goals and its manual,
before reading the implementation. Results are in docs/guarantees.md.

## Modelling an unknown outcome

The usual model leaves such a write open forever. That accepts the very failure we promise to
exclude, a late put that undoes a later delete, and every open write doubles the search.

The register's state therefore includes the latest call time of an applied write. An unknown write
that returned before that time is a no-op, so it can be closed at the return of the first later
acknowledged write. "Never applied" is the order that puts it after that write, which keeps the model
deterministic. A put that nothing read is dropped unless it could explain a failed condition.
Contended keys change every 20 s, because Porcupine's memory is quadratic in a key's history. No key
has reached the search timeout; a 16-minute record is read back and checked in about a minute.

A listing page becomes a read of each key in its range, and a prefix delete a delete of each key, so
one search covers them all. The S3 caller is a bare connection: `http.Transport` closes a timed-out
connection asynchronously, so the time at which the caller gave up would be unknown.

## Latent corruption

Flipped bytes that nothing reads stay until the scrub, while health is `ok`. A later loss of two
machines would then be a third failure. So the corruption faults end by replacing the damaged disks,
after the nodes have returned unaided and served from them.

## Planted bugs

| Bug | Result |
|---|---|
| The gateway does not check its caller's socket | 8 violations in `TestDelayedPutDoesNotUndoLaterDelete` |
| Reads skip the quorum confirmation | 1 stale read in `TestResumedLeaderServesNoStaleRead` |
| The journal skips its sync | `TestColdStartWithoutTwoMachines` fails at its listing |

## What it found

- **Purge left directory names** in the catalog, which dropped them 5 s later, after the erasure. The
  catalog's shard now asks the owners to unregister empty localities first. The first version of that
  reused a scan that assumes the shard holds the range, and crashed nodes; the harness caught it.
- **Purge left keys in Pebble's manifest.** See pebble.md.
- **A leader without peers held a put for the 2 s catalog timeout** (2.39 s measured; 2.01 s in the
  simulation before the fix, under 1.5 s after). The wait now ends with the leadership.
- **Unknown outcomes at a failover**, 3 in 10 minutes: "no record of the interrupted attempt". From the
  code, a gateway's cached fence could be older than the new leader's 10 s history. Fences are now
  refreshed after 4 s. One remained in 16 minutes, just after the neighbouring node had restarted. A
  restarted replica's history is empty, which is the likely cause; storing it would remove that.
- **A late FIN lets a timed-out S3 put replace its retry.** Seen first on separate machines, with no fault
  active: a 2 ms timeout, a retry on another gateway, and the first put won.

  | Caller | Network | Duration | Violations |
  |---|---|---|---|
  | `close` | Fault plan, no added loss | 6 min | 1 |
  | `close` | 3% loss and 20% reordering from the client | 1 min | 2 |
  | `close` with `SO_LINGER` | The same loss | 5 min | 0 |
  | `close` with `SO_LINGER` | Fault plan | 9 min | 0 |

  The fix is in abandoned-writes.md.
- **A wrong test.** The reclaim test first required half of the space back on 5 nodes. At 3+2 the budget
  does not cover a 70% wave, as the bound says, so it runs with the same limits on 12 nodes.
  By calculation, 3+2 leaves 1.9 - 1.68 = 0.22 for each logical byte and the wave costs 0.3 x 1.68 = 0.50,
  which frees about 30% of the space; segments are reclaimed on debt only from 89% dead. The move left
  3+2 without this test, so a second one runs the same wave on 5 nodes and requires 20%.

## The 30-minute run

It ran at 145ac54 and replaced a 16-minute run in the docs. That one, at a load average of 80 to 200, had no
violation but 164 failed operations with at most two nodes down, and stalls of up to 5.7 s.

## Ports that were in use

Tests failed twice with "address already in use". After the first, `FindFreePorts` began to reserve its range, which did not prevent the second.
The check for a free port listened on it, and a child process that another test was starting held that socket between fork and exec.
With `true` started in a loop, 306 of 2,000 checks of 16 ports failed. The check now binds without listening, under `syscall.ForkLock`: 0 of 20,000.
