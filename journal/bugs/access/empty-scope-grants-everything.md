# An empty `--prefix` or `--bucket` gave a credential no limit

- **Found by:** a tester (a model), with `user/empty_scope_grants_whole_cluster`.
- **Cause:** the flags were strings, so an unset shell variable looked like an absent flag.
- **Fix:** an empty value is refused. The other commands that select tiles already did so; the remaining string flags only filter output.
- **Test:** `TestCredentialWithAnEmptyLimitIsRefused`.
