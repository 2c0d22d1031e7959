# What the correctness fixes cost together

d40f0dd against 35f07a5, alternately, three runs each, in order. Seven RAM-backed nodes and `stripeseal bench` shared one otherwise idle 32-core machine.
The runs are short: 6 s, and 2 s for uploads.

| Tiles a second | d40f0dd | 35f07a5 | Medians |
|---|---|---|---|
| `put --s3` | 31,333; 43,903; 43,053 | 44,499; 43,711; 42,524 | +2% |
| `get --s3 --size 256MiB` | 105,824; 122,550; 115,462 | 117,399; 104,293; 99,953 | -10%; the ranges overlap |
| `put --mode upload` | 149,840; 268,057; 286,753 | 199,796; 253,165; 272,672 | -6%; the ranges overlap |

The amplification of the S3 puts was 1.68 to 1.69 before, and 1.68 to 1.70 after. The cause of the lower GET rate was not traced.

## With the later fixes

d40f0dd against 5cb2377, by the same method.

| | d40f0dd | 5cb2377 | Medians |
|---|---|---|---|
| `put --s3`, tiles a second | 33,128; 46,964; 47,873 | 45,812; 47,502; 47,563 | +1% |
| `get --s3 --size 256MiB`, tiles a second | 135,351; 135,251; 126,215 | 120,241; 129,855; 131,824 | -4%; the ranges overlap |
| `put --mode upload`, tiles a second | 257,400; 281,842; 312,668 | 277,463; 266,764; 275,173 | -2%; the ranges overlap |
| The uploads' p99, ms | 605; 633; 563 | 933; 896; 811 | +48%; not traced |
| Capacity amplification of the S3 puts | 1.677; 1.687; 1.690 | 1.689; 1.702; 1.704 | +1% |
| SSD amplification of the S3 puts | 2.22; 1.99; 1.94 | 2.08; 2.10; 2.23 | +6% |

A saturated journal has large frames, so these runs understate what [its confirmations](../bugs/devices/damaged-last-frame.md) cost at ordinary rates.

## With the fixes through 747b1c2

d40f0dd against 747b1c2, by the same method. The host was contended during the first pair of runs.

| | d40f0dd | 747b1c2 | Medians |
|---|---|---|---|
| `put --s3`, tiles a second | 19,405; 38,187; 44,679 | 26,667; 41,483; 43,372 | +9%; the ranges overlap |
| `get --s3 --size 256MiB`, tiles a second | 65,932; 115,197; 124,978 | 64,638; 117,552; 116,554 | +1% |
| `put --mode upload`, tiles a second | 148,156; 234,095; 283,498 | 171,434; 258,981; 263,576 | +11%; the ranges overlap |
| The uploads' p99, ms | 850; 763; 675 | 1,108; 909; 927 | +22%; not traced |
| Capacity amplification of the S3 puts, in another series | 1.689; 1.699; 1.717 | 1.705; 1.691; 1.694 | 0% |

The spread between runs exceeds every difference of the rates. The load generator sends no `amz-sdk-invocation-id`, so the check for an SDK's resent writes is not in these figures.

## With the fixes through 753bc6b

d40f0dd against 753bc6b, by the same method. The host was contended during the first three runs, two of them of d40f0dd, so only the last pair is comparable.

| | d40f0dd | 753bc6b | Last pair |
|---|---|---|---|
| `put --s3`, tiles a second | 26,129; 23,620; 41,227 | 24,895; 39,933; 43,905 | +6% |
| `get --s3 --size 256MiB`, tiles a second | 52,106; 103,049; 122,513 | 39,243; 104,168; 119,727 | -2% |
| `put --mode upload`, tiles a second | 139,397; 237,383; 262,979 | 144,946; 246,183; 252,151 | -4% |
| The uploads' p99, ms | 1,096; 709; 876 | 1,184; 1,054; 916 | +5% |
| Capacity amplification of the S3 puts | 1.729; 1.691; 1.678 | 1.691; 1.703; 1.695 | +1% |

## With feature level 3

6ff2f6d9 against b32f16de, which has the write history, slide records, peer probes and the checkpoint quota. They ran alternately, three runs each after a warm-up.
Twelve RAM-backed nodes and a closed-loop S3 load generator, which verifies every GET, shared an otherwise idle 32-core machine. The phases took 3 to 10 s, and no request failed.

| | 6ff2f6d9 | b32f16de | Medians |
|---|---|---|---|
| PUTs a second, 512 connections | 44,766; 43,365; 43,078 | 44,541; 44,069; 45,636 | +3% |
| GETs a second, 512 connections | 106,643; 105,027; 104,013 | 104,192; 107,546; 111,701 | +2% |
| DELETEs a second, 512 connections | 60,638; 58,967; 60,998 | 59,164; 60,897; 64,443 | 0% |
| PUTs a second, 4 connections | 2,497; 2,593; 2,709 | 2,372; 2,555; 2,658 | -1% |
| GETs a second, 4 connections | 5,851; 5,538; 5,957 | 5,009; 5,740; 6,002 | -2% |
| SSD bytes for each logical byte | 2.43; 2.47; 2.49 | 2.58; 2.58; 2.56 | +4% |

The ranges of all rates overlap. Those of the SSD bytes do not. The generator sends no `amz-sdk-invocation-id`, so an SDK's puts store 16 more bytes each.
