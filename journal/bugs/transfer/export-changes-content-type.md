# Export and import on two machines change Content-Type (D19)

- **Found by** the clients tester, a model.
- **How it showed:** Six extensions lost their type on a machine without MIME tables.
- **Cause:** The manifest omitted a type that the exporting machine's tables implied.
- **Fix:** It omits only what the program's own table implies.
- **Test:** `TestContentTypeDoesNotDependOnTheMachine`.
- **Cost:** A manifest record for each file with another extension.
