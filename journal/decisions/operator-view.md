# What an operator sees, encryption, and containers

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Growth for the time until full | The size of all stripes, sampled by the control group's nodes for a week, and sent in each node's report | The disks' usage rises with each repair. The charts' 24 hours say "not filling" on a Sunday. A record in the map would write to every SSD. |
| Latency by node | The difference of the existing histograms over a minute | A second histogram would cost each request. The price is a resolution of one bucket. |
| Signing in again | The page answers 401 to a credential that may not see it | A link that signs out needs a second path, and works differently in each browser. Metrics keep 403. |
| Encryption | `/sys` is read whenever a drive is opened | Reading it for each report would wait for a hung mount. A check at the start alone misses a volume that is mounted later. |
| Read-only configuration | `join_token_file`, with the key pair on the SSD | `join` in an init container leaves a configuration that Kubernetes cannot change, and would replace a renewed certificate at each start. |
| Memory limit | The cache shrinks, and Go's limit is capped at 90% | Refusing to start would stop every node whose `join` wrote the default cache size. |

## What was run

- kube-apiserver 1.34 with etcd, without a kubelet, accepted the commands of docs/kubernetes.md, with no warning of the Pod Security level `restricted`.
- Seven emulated pods formed a cluster from that ConfigMap, took puts, and renewed their certificates. Each had its own network, mount and process namespaces, the user 65532,
  and a read-only root with only the release's binary.
- Not run, because the machine has no container engine and no device mapper: the image build, a kubelet (volumes, `subPathExpr`, probes, DNS), a cgroup with a low limit, and dm-crypt.
- 26 variants of a configuration file, as editors save it: none was misread. Four were refused with their cause.
