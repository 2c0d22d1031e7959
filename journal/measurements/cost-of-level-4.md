# What the fixes of level 4 cost

Each bug's entry has its own refusals and costs. This page compares the whole with 35b706de, on a 32-core virtual machine (AMD EPYC) that ran nothing else of ours (`bench_run`).
The commits alternated, three runs each, and every run is listed in its order. `targets.sh NAME` has each command. Disks are RAM-backed unless noted. No run had an error or a wrong answer.

## At e82e94be, with all fixes

| Measurement | 35b706de | e82e94be | Median |
|---|---|---|---|
| `t1`, PUT a second | 42,657; 39,710; 43,661 | 40,653; 40,115; 42,844 | Within the range |
| `t1`, GET a second | 119,639; 121,728; 135,145 | 122,844; 130,308; 136,590 | Within the range |
| `t2`, PUT a second | 2,566; 2,571; 2,937 | 2,493; 2,811; 2,759 | Within the range |
| `t2`, GET a second | 5,377; 5,835; 6,040 | 5,424; 6,341; 6,047 | 4% more |
| `c1`, µs for each operation | 635; 646; 640 | 671; 683; 696 | **7% more** |
| `c1`, put p50 in ms | 5.79; 5.85; 5.85 | 6.40; 6.32; 6.50 | **0.55 ms more** |
| `c1`, put p99 in ms | 10.8; 11.1; 11.2 | 11.6; 11.5; 12.0 | 0.5 ms more |
| All devices for each logical byte, by the kernel | 3.42; 3.47; 3.42 | 4.24; 4.27; 4.33 | **25% more** |
| Of that, the journals | 1.98; 1.96; 1.95 | 2.78; 2.78; 2.81 | 0.82 more |
| Of that, the capacity disks | 1.28; 1.28; 1.28 | 1.28; 1.28; 1.28 | Equal |

The last three rows are `WARMUP=10s test/measure/wear.sh DIRECTORY PORT 20s "--nodes 12 --throttle --chunk-size 128KiB" "--s3 --peak-multiple 1 --scanners 200"`, on a disk.
They are the cost of the [second sync](../bugs/devices/hole-in-a-new-journal-file.md) in new journals. A journal that recycles its files needs none; that was counted only in the simulation.
The processor time is not traced to single fixes. W6, L1 and the other rows to keep were not measured.

## At 8f7cf2e2, with most fixes

The host withheld much processor time: 17, 127 and 91 s in the runs of 35b706de, and 5, 133 and 246 s in the others. So this shows only that nothing has collapsed.

| Measurement | 35b706de | 8f7cf2e2 |
|---|---|---|
| `t1`, PUT a second | 17,745; 11,461; 39,803 | 41,231; 37,478; 23,146 |
| `t1`, GET a second | 109,016; 57,196; 118,401 | 120,125; 85,272; 61,885 |
| `t2`, PUT a second | 2,505; 2,311; 2,786 | 2,602; 813; 2,137 |
| `t2`, GET a second | 5,201; 4,713; 5,870 | 5,463; 1,812; 4,634 |
| `c1`, µs for each operation | 814; 718; 658 | 720; 788; 856 |
| `native`, batch puts a second | 115,138; 167,609; 113,589 | 186,912; 161,257; 137,893 |
| `native`, uploaded tiles a second | 157,186; 293,456; 232,718 | 247,487; 312,230; 270,803 |
| `native`, batch gets a second | 372,854; 357,413; 292,106 | 370,283; 403,160; 312,016 |

## After the third check

`bench_run`, 315f4a3b against 35b706de, alternately, `targets.sh t1 t2 c1 l1`. The host withheld 546 s of processor time from the first run of 35b706de, and 137 s from the first of 315f4a3b; the others lost at most 37 s.

| | 35b706de | 315f4a3b |
|---|---|---|
| T1, PUT a second | 18,829; 39,241; 43,458 | 37,947; 41,895; 45,455 |
| T1, GET a second | 42,126; 106,077; 131,166 | 107,826; 120,541; 131,468 |
| T2, PUT a second | 1,844; 2,566; 2,614 | 2,462; 2,702; 2,794 |
| T2, GET a second | 3,486; 5,526; 5,594 | 5,676; 5,886; 5,548 |
| C1, µs | 899; 673; 652 | 758; 711; 707 |
| L1, worst write p99 of 5 s, ms | 3,850; 25; 22 | 48; 30; 22 |
| L1, put p50, ms | 9.4; 6.9; 6.2 | 9.6; 7.5; 6.8 |
| L1, full redundancy after the loss, s | 30; 31; 23 | 43; 27; 23 |

T1 and T2 are no worse. In the two undisturbed pairs, C1 is 6 to 8% higher, and a put takes 0.6 ms longer. Neither build met L1's 20 ms in any run, and neither refused a request.

## Rows to keep, at d058243f

`bench_run` against 35b706de, alternately, `targets.sh r1 t3 native w5`. The host withheld 119 s of processor time from the first run of 35b706de, and at most 19 s from the others. No request failed.

| | 35b706de | d058243f |
|---|---|---|
| R1, viewport p99, ms | 50; 51; 50 | 54; 53; 59 |
| Its bulk scans, tiles a second | 32,836; 36,444; 42,977 | 32,522; 32,122; 34,963 |
| T3, operations a second | 545,351; 601,875; 603,075 | 575,180; 603,334; 603,124 |
| Batch puts a second | 167,227; 202,318; 193,218 | 176,791; 189,335; 203,842 |
| Uploaded tiles a second | 308,938; 377,423; 378,126 | 339,376; 357,904; 388,477 |
| Batch gets a second | 449,151; 497,363; 512,546 | 507,769; 499,838; 517,316 |
| W5, all devices for each logical byte, on a disk | 3.54; 3.55; 3.53 | **4.22; 4.23; 4.23** |
| Of that, the capacity disks | 1.21 | 1.21 |
| Its put p50; p99, ms | 7.1, 6.5, 6.3; 18, 15, 16 | **11.1, 10.7, 9.5; 25, 24, 24** |

R1 holds. T3 holds in two runs of three of each build; the first of each dropped requests. W5 and its latency are the cost of the second sync, in journals that are 70 s old.

## At e275643c

`bench_run` against 35b706de, alternately, `targets.sh t1 t2 c1 l9`. The host withheld 61 s of processor time from the second run of 35b706de, and at most 8 s from the others. No answer was wrong.

| | 35b706de | e275643c |
|---|---|---|
| T1, PUT a second | 44,711; 29,745; 40,222 | 42,943; 40,053; 42,278 |
| T1, GET a second | 133,214; 77,957; 117,105 | 127,191; 117,113; 125,514 |
| T2, PUT a second | 3,039; 2,584; 2,596 | 2,511; 2,657; 2,655 |
| T2, GET a second | 6,711; 5,534; 5,757 | 5,593; 5,985; 5,984 |
| C1, µs | 611; 722; 669 | 737; 685; 681 |
| Its put p50, ms | 5.7; 6.0; 6.0 | 6.5; 6.4; 6.5 |
| L9, % of the capacity | 82; 80; 71 | 85; 95; 103 |
| That capacity, reads a second | 10,226; 10,129; 9,649 | 8,665; 9,946; 10,080 |
| Bytes read for each served | 3.5; 3.4; 3.1 | 1.9; 1.9; 1.9 |

L9's bytes are met, and its 95% in two runs of three. In the run that missed it, the capacity was lower too.

## Against the baseline

`bench_run`, d04f76af against 8700b23, alternately, `targets.sh t1 t2 native`. The host withheld about 100 s of processor time from each run of the baseline, and 37 to 93 s from the others, so these are rough. No request failed.

| Operations a second | 8700b23 | d04f76af |
|---|---|---|
| T1, PUT | 37,603; 45,157; 40,789 | **34,574; 30,542; 28,993** |
| T1, GET | 61,202; 72,291; 71,026 | 96,861; 80,725; 84,482 |
| T2, PUT | 2,156; 2,302; 2,162 | 2,333; 2,027; 2,141 |
| T2, GET | 3,359; 3,542; 2,847 | 4,785; 4,031; 4,293 |
| Batch puts | 137,209; 102,447; 121,871 | 165,198; 132,155; 148,988 |
| Uploaded tiles | 120,718; 236,068; 283,795 | 268,699; 272,714; 318,537 |
| Batch gets | 288,534; 381,117; 380,338 | 417,159; 315,911; 398,938 |

T1's median PUT is 25% below the baseline's; version 3 was [11% below](targets.md) on a quieter host. Whether the host or the changes after e275643c explain the difference is not known.
A further comparison of 9d59aee0 with 35b706de, which included W2 under faults, measured nothing: its timeout of 150 s was too short for both builds.
