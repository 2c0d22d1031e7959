# Three flags refused `30d`, `010` was 8, and a replacement lacked the balancer's name

- **Found by:** a tester (a model), with `user/time_flags_refuse_days` and `user/join_token_drops_balancer_name`.
- **Causes:** `parseTime` had its own parser of durations. The flag library reads a leading zero as octal. `init` did not store its `--name`.
- **Fix:** one parser for durations, and one for decimal integers. `authority.toml` has `shared_names`, which every join token gets. An authority of an earlier release lacks them until the operator adds the key.
- **Tests:** `TestFlagsTakeDaysAndDecimalNumbers`, `TestJoinTokenHasTheSharedNames`.
