# A nearly full journal moved two payloads for ever

- **Found by** a fixer, a model, in the status of a simulation: 590 MiB of `journal_move` in 10 s, for 12 MiB of staged tiles.
- **Cause:** a move extent under half full is moved again. With stamps and the unused last block, two extents that are just under half full do not fit into one, so each move closed the other.
  It needs a journal over 5/8 full and two payloads within a block of half an extent.
- **Fix:** such an extent is moved only if twice its content fits.
- **Test:** `TestMoveExtentsThatDoNotFitIntoOneAreNotMovedAgain`.
