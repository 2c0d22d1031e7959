# A clock step during a shutdown expired tiles before `upgrade finalize`

- **Found by** a model that read the code. The simulation reproduced it.
- **Showed as:** at feature level 2, all nodes restarted with clocks 400 days ahead, and a lifecycle rule deleted new tiles.
- **Cause:** the verified time was stored only from level 3, to keep level 2 without a new stored form.
- **Fix:** it is stored at every level, as an optional field. Version 2.1 ignores it, and version 3 keeps it. A confirmation is stored too.
- **Rejected:** pausing expiry after a start without a stored time. The first upgraded node cannot tell that from an ordinary upgrade, so expiry would stop until the finalization.
- **Remains:** a program of version 2.1 trusts its clock, and as the control leader drops the field until an upgraded leader saves it again. No change of this release can reach that program.
- **Cost:** one commit of the control group every 15 minutes. If all upgraded nodes of a mixed cluster were down for over an hour, expiry pauses until `time confirm`, as after any long shutdown.
- **Test:** `TestClockStepAcrossAShutdownExpiresNothingAtLevel2`, and the restart in `TestTimeIsConfirmedAtLevel2`.
