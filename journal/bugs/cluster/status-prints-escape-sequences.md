# `status` printed a rack's escape sequences

- **Found by:** an earlier tester, a model, by reading.
- **How it showed:** a rack, a path or a problem with control characters reached the terminal unchanged. So did U+009B in the JSON of `status`, `purge` and `legal-hold list`.
- **Cause:** only `audit` escaped its JSON, and `status` and `wear` escaped nothing.
- **Fix:** they escape what is not printable, and those commands share `printJSON`.
- **Test:** `TestPrintedStatusEscapesControlCharacters`, `TestJSONOutputEscapesControlCharacters`.
- **Cost:** none.
