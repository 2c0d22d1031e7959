#!/bin/bash
# Runs `bench put` on a new cluster, and prints the device bytes for each logical byte, by cause. With WARMUP,
# such as 30s, an unmeasured run first fills the staging, so that its growth does not raise the figures.
# The kernel's count needs a DIRECTORY on a disk. It needs jq.
#
# Usage: wear.sh DIRECTORY BASE_PORT DURATION "CLUSTER_FLAGS" "BENCH_ARGUMENTS"
set -u
stripeseal=${STRIPESEAL:-stripeseal}
read -ra cluster_flags <<<"$4"
read -ra arguments <<<"$5"
work_directory=$(mktemp -d "$1/wear-XXXXXX")
cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

run_puts() {
	"$stripeseal" bench put --dir "$cluster" --json --duration "$1" "${arguments[@]}" >"$work_directory/report" 2>"$work_directory/progress" ||
		tail -3 "$work_directory/progress"
}

"$stripeseal" cluster up --dir "$cluster" --base-port "$2" --detach "${cluster_flags[@]}" >/dev/null || exit
[ -z "${WARMUP:-}" ] || run_puts "$WARMUP"
run_puts "$3"
jq --raw-output --arg title "$4 $5" '
  def fixed: (. // 0) * 100 | round / 100;
  .cluster as $c | .run.operations.put as $put |
  "\($title): kernel \($c.kernel_amplification | fixed), counted \($c.total_amplification | fixed), capacity \($c.capacity_amplification | fixed), " +
  "SSD \($c.ssd_amplification | fixed); for each written byte " +
  ($c.ssd_bytes_written | to_entries | map("\(.key) \(.value / $c.written_bytes | fixed)") | join(", ")) +
  "; \($put.tiles_per_second | round)/s, p50 \($put.p50_ms | fixed), p99 \($put.p99_ms | fixed) ms, \($c.cpu_us_per_tile | round) us of CPU"
' "$work_directory/report"
