# Intact retained tiles could not be restored after the loss of their listing table

- **Found by** a tester, a model, once: a restore reported 93 tiles as `unknown` after a salvage. Its scenario, moved into the simulation, repeated that in 11 of 40 seeds.
- **Showed as:** three capacity disks were lost, and with them the listing table of a deleted slide. Its intact tiles stayed `unknown` through any number of salvages, until their period ended. `unreadable` did not list them.
- **Cause:** a trailer's checksum includes the tile's key. The details of a retained tile were verified with the key of its version, so they never passed. A salvage skips a tile with an intact trailer.
  Only tiny tiles, which have no trailers, had been tested.
- **Fix:** verify with the tile's key. No seed of the 40 then had an unknown tile. It needs no feature level.
- **Test:** `TestTrailersKeepRetainedBlocksRestorableWithoutTheirListingTable`.
