# Retry storms, read overload, long-key expiry and a timed repair

**Question.** These four had only been measured on a busy machine, or computed. Does c9ba4a74 meet them on an idle one, and is it worse than 35b706de?

**Method.** [targets.sh](targets.sh) `l8 p12 l9 s5`, on an idle 32-core machine with RAM-backed disks. The two builds ran alternately, three times each; S5 ran once. No run had a wrong answer.

| | 35b706de | c9ba4a74 | Target |
|---|---|---|---|
| L8, puts: full service after a pause of 5 s, with a caller timeout of 1 s | 6, 6, 6 s | 6, 5, 4 s | 10 s: met |
| L8, cold gets | 23, 11, 24 s | 9, 6, 14 s | 10 s: missed in one run of three |
| L9: cold gets that are served at twice the capacity, of that capacity | 83, 68, 65% | 67, 67, 76% | 95%: missed |
| L9: bytes read for each byte served | 3.4, 3.2, 3.5 | 3.3, 3.1, 3.4 | 3: missed |
| P12: worst put p99 of 5 s in a wave of whole studies, at three times the peak share | 39, 73, 44 ms | 34, 46, 48 ms | |
| The same before the wave | 19, 35, 16 ms | 22, 21, 26 ms | |

**P12** had DICOMweb keys, `DeleteObjects` of 1,000 keys and 12 throttled nodes, as reported. No request failed. The reported 193 and 487 ms did not repeat in either build, so they are still not traced.
The wave doubles the p99 at this load, which is the highest that met L1 without a wave. 6ff2f6d9 did not run.

**S5.** 24 throttled nodes held 64 GiB at 16+3, under the peak share. One with 3.5 GB of chunks was killed, and the health was `ok` after 75 s, of which 5 s are the repair delay.
No request failed; the p99 was 42 ms for puts and 51 ms for viewports. Each of 23 leaders thus read 35 MB/s of stripes (3.5 GB x 16 / 23 / 70 s).
At that rate 599 leaders rebuild 50 TB in 10.6 hours, which agrees with the computed 11. The size is 14,000 times too small to show anything that grows with it; the machine's memory set it.

In one storm the generator ended with "too many open files" in place of a report, after it had opened a connection for each waiting call.
