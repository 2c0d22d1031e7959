// Package compaction decides which segments a shard compacts, and when. It does no I/O and is
// deterministic.
//
// # Write budget
//
// Each sealed logical byte earns 1.9 bytes of capacity-disk writes. Sealing spends its measured
// cost C (1.20 at 16+3, 1.26 at 8+2, 1.68 at 3+2; more with small tiles), and compaction may spend
// the rest. The Ledger applies this to all time and to the last turnover: the most recent seals,
// as many bytes as the shard stored at its recent peak. After a turnover without compaction, the
// rate is 1.98. A ClusterBudget applies the same limit to the cluster as a whole.
//
// # Reclaim bound
//
// T is Conditions.ReclaimTime. Choose selects a segment by T/2, which leaves T/2 for the I/O.
//
//  1. The caller frees a wholly dead segment, without a write.
//  2. A segment that is C/1.9 dead (63% at 16+3, 67% at 8+2, 89% at 3+2) is compacted within T,
//     even into debt, and sooner if the cluster has budget. So T after the last delete, sealed bytes are at most 2.7, 3.0 and 8.8 times
//     the live bytes.
//  3. A segment that is one third dead is compacted as far as the budget allows, deadest first:
//     once its slide has had no delete for T/120 (at most a minute), or else after T/4. The
//     cluster's budget can delay that until T/2. The rule covers in full a first wave of 36% or
//     more at 16+3, and of 44% or more at 8+2.
//  4. From PressureFillPercent, rule 3 ignores the budget. From CriticalFillPercent it extends to
//     segments that are one fifth dead, without delay. Those writes have device.CausePressure.
//
// Below PressureFillPercent, cumulative write amplification stays within 2.0. So does that of each
// turnover, unless rule 2 forces debt: if a turnover lasts much longer than T, and scattered
// deletes follow a spent budget, a single turnover can reach 2.2.
package compaction
