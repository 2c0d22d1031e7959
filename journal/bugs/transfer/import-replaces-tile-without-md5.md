# `import` replaces a tile that has lost its MD5 with another version

- **Found by** a model that read the code.
- **How it showed:** Any object of the source replaced such a tile, also an older one of another size.
- **Cause:** The tile counted as absent.
- **Fix:** It does so only if the sizes are equal. Otherwise the rule for newer tiles applies. Nothing can tell another version of the same size from the lost one.
- **Test:** `TestTileWithoutAnMD5IsRepairedOnlyWithItsSize`.
