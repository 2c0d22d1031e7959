// Package compaction decides which segments a shard compacts, and when. It does no I/O and is
// deterministic.
//
// # Write budget
//
// Each sealed logical byte earns 1.9 bytes of capacity-disk writes. Sealing spends its measured
// cost C (1.20 at 16+3, 1.26 at 8+2, 1.68 at 3+2; more with small tiles), and compaction may spend
// the rest. The Ledger applies this to all time and to the last turnover: the most recent seals,
// as many bytes as the shard stored at its recent peak. After a turnover without compaction, the
// rate is 1.98.
//
// A ClusterBudget limits each turnover of the whole cluster to 1.84, or to 1.9 for rule 2 from T/2.
// It gives way only once the load has stopped, since the turnover would then never end. Overdue
// segments may then spend the balance of all time, and the surplus of other shards.
//
// # Reclaim bound
//
// T is Conditions.ReclaimTime. Choose selects a segment by T/2, which leaves T/2 for the I/O.
//
//  1. The caller frees a wholly dead segment, without a write.
//  2. A segment that is C/1.9 dead (63% at 16+3, 67% at 8+2, 89% at 3+2) is self-paying. It is
//     compacted within T even if its shard is in debt, as far as the ClusterBudget allows. Such
//     segments free a byte for each byte that earns their cost, so under a steady load the sealed
//     bytes stay within 2.7, 3.0 and 8.8 times the last turnover's peak of live bytes.
//  3. A segment that is one third dead is compacted as far as both budgets allow, deadest first:
//     once its slide has had no delete for T/120 (at most a minute), or else after T/4. The rule
//     covers in full a first wave of 36% or more at 16+3, and of 44% or more at 8+2.
//  4. From PressureFillPercent, rule 3 ignores the budgets. From CriticalFillPercent it extends to
//     segments that are one fifth dead, without delay. Those writes have device.CausePressure.
//
// Below PressureFillPercent, write amplification stays within 2.0: cumulatively, and in each turnover
// of a steady load.
package compaction
