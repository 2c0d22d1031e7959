# An overloaded catalog was reported as an outage

- **Found by** a developer, a model, in a simulation.
- **How it showed:** While the indexes were behind with their compactions, a put to a new directory got `ErrUnavailable`, "too few nodes are reachable", with all nodes up.
- **Cause:** The leader turned every failure of its call to a catalog shard into `StatusUnavailable`, also in the query for prefix deletes.
- **Fix:** `protocol.NewCatalogError` keeps `StatusOverloaded`. The router still lets other writes pass such a put.
- **Cost:** A client of an earlier release keeps the put in its window, as for any overload.
- **Test:** `TestPutToANewLocalityNamesAnOverloadedCatalog`.
- **The same mistake elsewhere:** `checkPieceDelete` and `answerUploadQuery` gave every failure of their inner calls `StatusUnavailable`. `convertNestedError` now keeps an overload
  (`TestUploadChecksKeepTheOverloadOfTheirFence`). The inner call fails only after 5 s, so a caller with that timeout sees neither status. It was not run on processes.
