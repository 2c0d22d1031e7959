# One fast monotonic clock misdated changes, and a restore brought a deleted tile back

- **Found by:** seed 8 of `TestRandomFaults` at dcf9f23c.
- **How it showed:** a restore as of 103.8 s brought back a tile that was deleted at 98.2 s. The delete's version had the time 115.4 s, without a date error.
- **Cause:** a clock ran 20% fast while two nodes were down. With fewer than five samples, no round sets its verified time back. A verified time that is over 2.5 s ahead dated changes, as if most wall clocks had been stepped back.
  The two nodes then restarted and copied that value, so three held it for good.
- **Fix:** the verified time dates a change only if three nodes, or all that answer, have it ahead. A node without a value of its own needs as many to start beyond the cluster time. Each half alone fails the test.
- **Cost:** if three wall clocks are stepped back and one of few peers has just resumed from a suspension, a restarted node takes that peer's earlier time until its next round.
- **Test:** `TestOneFastMonotonicClockMisdatesNoChange`.
