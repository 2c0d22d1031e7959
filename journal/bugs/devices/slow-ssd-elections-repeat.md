# Elections on slow SSDs take several terms

- **Found by** the access fixer, a model: `TestElectionFinishesOnSlowSSDs` passed or failed with the schedule.
- **How it showed:** With SSDs that take 400 ms for each operation, 20 of 93 simulated elections took 4.2 to 7.8 s. The test's limit is 5 s.
- **Causes:** A new leader stepped down if it was polled between the commit of its first entry and its application, although it had synced that entry. And a voter
  held its pre-vote responses behind a pending sync, so that it granted several candidates at once, who split the vote.
- **Fix:** A leader that has synced its first entry gets five ticks to apply it. Responses to other replicas' pre-votes leave at once, since they promise nothing.
  A replica's own pre-vote still waits for its sync, which keeps one with a hung SSD from becoming a candidate.
- **Test:** `TestElectionOnSlowSSDsTakesOneTerm`. The longest of 120 elections took 3.6 s.
- **Cost:** None was measured.
