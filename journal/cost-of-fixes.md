# What the correctness fixes cost together

d40f0dd against 35f07a5, alternately, three runs each, in order. Seven RAM-backed nodes and `stripeseal bench` shared one otherwise idle 32-core machine.
The runs are short: 6 s, and 2 s for uploads.

| Tiles a second | d40f0dd | 35f07a5 | Medians |
|---|---|---|---|
| `put --s3` | 31,333; 43,903; 43,053 | 44,499; 43,711; 42,524 | +2% |
| `get --s3 --size 256MiB` | 105,824; 122,550; 115,462 | 117,399; 104,293; 99,953 | -10%; the ranges overlap |
| `put --mode upload` | 149,840; 268,057; 286,753 | 199,796; 253,165; 272,672 | -6%; the ranges overlap |

The amplification of the S3 puts was 1.68 to 1.69 before, and 1.68 to 1.70 after. The cause of the lower GET rate was not traced.
