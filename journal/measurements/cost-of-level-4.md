# What the fixes of level 4 cost

Each bug's entry has its own refusals and costs. This page compares the whole with 35b706de, on a 32-core virtual machine (AMD EPYC) that ran nothing else of ours (`bench_run`).
The commits alternated, three runs each, and every run is listed in its order. `targets.sh NAME` has each command. Disks are RAM-backed unless noted. No run had an error or a wrong answer.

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
