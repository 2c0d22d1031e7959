# An idle disk whose reads failed left the health at `ok`

- **Found by** the tester of the redundancy fixes, a model, in the simulation.
- **Symptom and cause.** Eight consecutive read errors fail a disk, but an idle one is read only by a probe every 6 s.
- **Fix.** A failed probe is followed by reads of chunk headers, 1.5 s apart, until one succeeds or the disk has failed. That takes less than the 18 s of a hang.
- **Test.** `TestIdleDiskWithReadErrorsIsDetectedAsSoonAsAHungOne`.
- **Cost.** An outage of about 11 s can fail an idle disk, where it took 42 s.
