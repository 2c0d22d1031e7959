# Spellings of a rack label

**Problem.** `"rack-0 "` was a rack of its own, so `check-stop --rack rack-0` approved a stop that left 40% of the tiles unreadable.

| Option | Why not |
|---|---|
| Refuse odd labels in the configuration | One file cannot show that `Rack-0` differs from its peers, and a running node would fail at its upgrade. |
| Nodes send a normalized label | Under a leader of the previous release, upgraded nodes would leave the rack `Rack-A` for `rack-a` one by one. |
| The leader stores normalized labels | Every node with a capital letter would change its rack, and its replicas would move. |
| **The leader gives a rack its most frequent spelling** | Chosen. A consistent cluster sees no change, and stored labels of stopped nodes are corrected. |

`--rack` compares normalized labels, so it also selects the whole rack from an old leader's map. A typo such as `rakc-0`, or a missing label, is still another rack.
