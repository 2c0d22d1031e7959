# One selection by name

**Problem.** `delete --prefix S1` removes `S1`, `S1.dzi`, `S1/` and `S1_files/`. `import s3://backup/S1` and `export` appended a slash, so a restore exited with 0 and left 3 of 4 tiles missing.

**Decision.** Every command expands a name by `tile.Selection`. A transfer also has to map keys, and the directory form drops the name, which leaves no path for `S1.dzi`.

| Option | Why not |
|---|---|
| Always keep the name | It changes the output of every existing `export BUCKET/NAME`. |
| Keep the name only if there are siblings | The layout would depend on the data, and the matching `import DIR BUCKET/S1` would store `S1/S1.dzi`. |
| **Copy siblings if the name can be kept, and otherwise fail** | Chosen. An import needs a destination that is a name, and an export `--keep-name`. |

- If the source has no sibling, both locations become directories. An existing `import --delete` therefore deletes no key that it could not delete before, unless its source has a slide of that name.
- A denied sibling counts as outside the selection, or credentials for `NAME/` would stop working. Any other error ends the run.
- A credential for a name can read `S1.dzi` but not list it. The import then takes the time from a HEAD, in whole seconds.

Content types had three tables, two of them the machine's. There is now one, with a copy in Python that a Go test compares. Extensions that only `/etc/mime.types` knows get no type.
