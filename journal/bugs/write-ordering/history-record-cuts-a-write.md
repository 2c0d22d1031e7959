# A node that was killed during a split could not start again

The independent history checker found this on 898b4bf4, with the workloads `flat` and `sdk` and the fault `kill`: two nodes exited at every start with
`decode history record: malformed encoding`. No release had the bug.

A history generation above 256 KiB, about 29,000 keys, was exported in records of a fixed size, which cut a write. A child that restarted between two
imports validated the cut write, and failed. Records now end with a whole write. `TestChildRestartsBetweenTwoImports` fails without that.

The other option was to skip the validation until the last import. It would have left a stored state that is valid only in one phase.

The random simulation missed it because its histories never reach the record size. Seeds should draw such limits too; they do not yet.
