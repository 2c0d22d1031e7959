#!/bin/bash
# Runs one `bench put` on a new cluster, and prints the device bytes for each tile byte, by cause.
# SSD bytes are divided by the written bytes, and capacity bytes by the sealed ones.
#
# Usage: wear.sh DIRECTORY BASE_PORT "CLUSTER_FLAGS" "BENCH_ARGUMENTS"
set -u
stripeseal=${STRIPESEAL:-stripeseal}
work_directory=$(mktemp -d "$1/wear-XXXXXX")
cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

"$stripeseal" cluster up --dir "$cluster" --base-port "$2" --detach $3 >/dev/null || exit
"$stripeseal" bench put --dir "$cluster" --json $4 >"$work_directory/report" 2>"$work_directory/progress" || tail -3 "$work_directory/progress"
jq --raw-output --arg title "$3 $4" '
  def fixed: . * 100 | round / 100;
  .cluster as $c | .run.operations.put as $put |
  "\($title): total \($c.ssd_per_written_byte + $c.capacity_per_sealed_byte | fixed), capacity \($c.capacity_per_sealed_byte | fixed), " +
  ($c.ssd_bytes_written | to_entries | map("\(.key) \(.value / $c.written_bytes | fixed)") | join(", ")) +
  "; \($put.tiles_per_second | round)/s, p50 \($put.p50_ms | fixed), p99 \($put.p99_ms | fixed) ms, \($c.cpu_us_per_tile | round) us of CPU"
' "$work_directory/report"
