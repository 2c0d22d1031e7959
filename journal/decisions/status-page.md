# The status page

## Problem

An operator's trial found that the page misled exactly when it was needed. With its node hung, it kept a green "ok"
for over a minute, because `<meta http-equiv="refresh">` leaves the old document up while the new one loads. With its node
dead, the browser's error replaced it. The reload also reset the scroll position.

## Freshness

| Option | Verdict |
|---|---|
| Keep the reload, and fade the health by a CSS animation | Not built. It covers the hang, but not the browser's error page or the scroll position. |
| Fetch from other nodes when this one fails | Not built. Browsers keep basic credentials by origin, so the script would have to hold the secret key, and every gateway would need CORS. |
| Fetch the same HTML, and replace marked regions | Chosen. The server's template stays the only place that escapes text, and the policy admits one script by its hash. |

Green needs a class that only the script sets, so a page without JavaScript is never green. The age is taken from the wall clock, which also advances during a suspend.
The first version refreshed every 3 s. Each refresh calls every node and commits their counters, so it is now 5 s, counted from the start of
the previous request: a collection that waits for silent nodes then still fits in the 10 s after which the page says "unknown".

## Charts

The old bars were ratios, and an interval lasted until it had logical bytes. Compaction and repair in an idle period were invisible, then appeared as a 34x bar with
the next small write, and vanished when the intervals were divided again.

| Option | Verdict |
|---|---|
| The lifetime ratio over time | Not built. It has no spikes, but it is flat on an old cluster. |
| Ratios over fixed intervals | Not built. An idle interval has no value. |
| Bytes by cause over fixed intervals, with a line for logical bytes | Chosen. Every byte is in exactly one bar. Ratios are in the legend and the tooltips. |

Samples are saved in a small file on each node that takes them, not in the control log: they can be lost without harm, and need no new log entry.

## What the browser showed

- At 360 pixels, the charts' legend made the whole page scroll sideways. The test of the narrow window found it.
- The table moved by 165 pixels when a chart above it got its first bars: the browser's scroll anchor was among the replaced elements. The script now anchors a region itself.
- A sticky header does not work inside a container that only scrolls sideways, so the table of nodes has its own height limit.
- With 14 of 60 nodes killed, the entries of single nodes are replaced by one with all IDs.
