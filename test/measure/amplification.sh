#!/bin/bash
# Runs `bench turnover` on a new cluster, and prints capacity-disk bytes for each logical byte.
# The SSDs are in /dev/shm, which the kernel's write_bytes leaves out, so its count is that of the
# capacity disks alone. DIRECTORY must be on a disk. Linux only.
#
# Usage: amplification.sh DIRECTORY BASE_PORT "CLUSTER_FLAGS" "BENCH_FLAGS"
# UNDELETE_PERIOD gives the bucket that period.
set -u
stripeseal=${STRIPESEAL:-stripeseal}
cluster=$(mktemp -d /dev/shm/amplification-XXXXXX)
capacity=$(mktemp -d "$1/amplification-XXXXXX")
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$cluster" "$capacity"' EXIT

"$stripeseal" cluster up --dir "$cluster" --capacity-dir "$capacity" --base-port "$2" --detach $3 >/dev/null || exit
if [[ -n ${UNDELETE_PERIOD:-} ]]; then
  # An empty run creates the bucket.
  "$stripeseal" bench put --dir "$cluster" --duration 1ns --verify none >/dev/null 2>&1
  "$stripeseal" bucket set --dir "$cluster" --bucket bench --undelete-period "$UNDELETE_PERIOD" >/dev/null || exit
fi
"$stripeseal" bench turnover --dir "$cluster" --json $4 | python3 -c '
import json, sys
report = json.load(sys.stdin)
cluster, turnovers = report["cluster"], [entry["turnover"] for entry in report["turnovers"]]
print("cumulative: kernel %.3f, counters %.3f, for each sealed byte %.3f" % (
    cluster["kernel_amplification"], cluster["capacity_amplification"], cluster["capacity_per_sealed_byte"]))
print("fill and each turnover:", *("%.2f" % turnover["kernel_amplification"] for turnover in turnovers))
print("dead percent:", *("%.0f" % (100 * turnover["space"]["dead_share"]) for turnover in turnovers))
print("MiB by cause:", {cause: size >> 20 for cause, size in cluster["capacity_bytes_written"].items()})
print("refused:", report["run"]["refused"], "wrong answers:", report["wrong_answer_count"])'
