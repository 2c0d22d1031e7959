# A write that was never compared with its date hid earlier changes

Seed 15 of `TestRandomFaults`, after a redraw. A put was signed in second 5 and abandoned at 5.46. A Go client then put the key, and a ticketed write with the date 5 did at 5.88.
The abandoned put arrived at 6.49 and was applied.

`CompareWithSignature` takes two writes with similar signature ages for those of one slow clock, and ended the search at the other one, "which has passed the same check".
But a write with a fresh signature or a ticket passes no such check, so the Go client's put was never seen. The search now continues past both kinds.

Test: `TestUncheckedWriteWithTheSameDateDoesNotHideAnEarlierChange`. Without the Go client's put, this is the documented limit of two writes with one date that arrive within 1.1 s.
