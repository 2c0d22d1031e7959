# Added nodes made `check-stop` refuse a safe stop

- **Found by** the tester of the status fixes, a model.
- **Showed:** with seven nodes at 87% and five new ones, a stop of two new ones was refused, although ten took seals. With four new ones it was approved.
- **Cause:** since 169ad28, no node over 85% counted once five were under 85%.
- **Fix:** a stop is also approved if six or more nodes under 95% remain, so that no single full disk ends the seals.
- **Test:** `TestAddedNodeKeepsAStopApproved`.
- **Cost:** a stop that leaves six nodes, of which two have small disks at 88%, is approved again.
