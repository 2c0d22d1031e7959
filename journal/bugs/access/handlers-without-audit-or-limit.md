# Handlers could be added without an audit record, a quota check or a memory limit

- **Found by** a reviewer, a model, as the common cause of the testers' finds in the audit log, the quotas and the feed. The new tests found the cases below.
- **Cause.** Each handler had to remember all three. Only the verbs and scopes had a complete test.
- **Fix.** `rpc.Server` panics for a public method without a `Policy`. The dispatcher charges its memory cost, up to 512 MiB for a method and about 1 GiB in all, and so does a relayed call.
  A shard records a denial with the policy's action unless the request has a case of its own. Each S3 operation has an audit action in its table.
- **Tests.** `TestMethodsFollowTheirPolicies` sends each public method with a foreign credential, and each of a shard's methods above a quota. `TestOperationsAreAuditedAndMetered` sends each S3 operation, and fails for a listing or a lookup without a reservation.
  `TestPublicHandlerWithoutAPolicyPanics`, `TestEveryMethodWithACostIsLimited`, `TestHugeJSONRequestIsRefusedBeforeItIsDecoded`.

| Exposed | Handlers |
|---|---|
| A denial had no record. | `FindManifest`, `FenceBucket`, `FenceLegalHolds`, `LogPurge`, `RecordCounters`, `SumUsage`, `EstimateRebalance` |
| A denial had the action `list`. | `GET ?audit-log` |
| 16,384 calls could run at once, each with a page or a whole map, or with 64 MiB of JSON to decode. | `Restore`, `ListRetained`, `DeletePrefix`, `DeleteLocalities`, and the 21 JSON methods |
| A page of 1,000 keys had no reservation. | `POST ?slide-states=subdirectories`, `GET ?audit-log` |

No method exceeded a quota.

- **Cost.** A node refuses over 128 restores, 256 prefix deletes or about 1,000 calls of one JSON method at a time, and a JSON request of 16 MiB. Each call has one more map lookup.
- **Rejected.** A fixed reservation before each S3 handler: requests that wait for an unavailable shard would hold all of it.
- **Not covered.** The costs are estimates, not measurements. No test checks the claim `meteredByHandler` of an RPC method. The nodes' own methods have only the limits of their traffic class.
