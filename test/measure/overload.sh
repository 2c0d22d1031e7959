#!/bin/bash
# Measures the closed-loop put throughput of a cluster, and then offers multiples of it in an open loop.
# Each load has a new cluster and four generators. Rates leave out the warm-up and the last requests.
#
# Usage: overload.sh DIRECTORY BASE_PORT NODE_CPUS GENERATOR_CPUS single|batch|upload|s3 [MULTIPLE...]
#
# The CPU lists are in the format of taskset. MULTIPLE is an integer, 2 by default.
set -u
stripeseal=${STRIPESEAL:-stripeseal}
duration_seconds=${DURATION_SECONDS:-18}
warmup_seconds=8
generator_count=4
base_port=$2 node_cpus=$3 generator_cpus=$4 mode=$5
multiples=${*:6}

# max_in_flight exceeds what waits until it is refused, so that the generators drop nothing.
case $mode in
single) load=(--mode single) concurrency=1024 max_in_flight=200000 ;;
batch) load=(--mode batch) concurrency=32 max_in_flight=10000 ;;
upload) load=(--mode upload) concurrency=4 max_in_flight=1000 ;;
s3) load=(--s3) concurrency=512 max_in_flight=30000 ;;
*) echo "mode is $mode, expected single, batch, upload or s3" >&2 && exit 2 ;;
esac

work_directory=$(mktemp -d "$1/overload-XXXXXX") || exit
cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" &>/dev/null; rm -rf "$work_directory"' EXIT

# measure_load takes a label and the generators' flags. It prints a line that starts with the tiles served per second.
measure_load() {
	taskset -c "$node_cpus" "$stripeseal" cluster up --dir "$cluster" --base-port "$base_port" --detach >/dev/null || return
	local index pids=()
	for index in $(seq $generator_count); do
		taskset -c "$generator_cpus" "$stripeseal" bench put --dir "$cluster" --duration "${duration_seconds}s" --json "${load[@]}" "${@:2}" \
			>"$work_directory/report-$index" 2>"$work_directory/progress-$index" &
		pids[index]=$!
	done
	for index in "${!pids[@]}"; do
		wait "${pids[index]}" || tail -3 "$work_directory/progress-$index" >&2
	done
	python3 - "$1" $warmup_seconds "$duration_seconds" "$cluster/cluster.json" "$work_directory"/report-* <<'PYTHON' || return
import json, re, statistics, sys
label, start, end = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
cluster, *reports = (json.load(open(path)) for path in sys.argv[4:])
puts = [report["run"]["operations"]["put"] for report in reports]
served_rate = sum(second["tiles"] for put in puts for second in put["timeline"][start:end]) // (end - start)
totals = ", ".join(f"{name} {sum(put[name] for put in puts)}" for name in ("tiles", "refused", "dropped", "errors"))
get_peak_memory = lambda node: int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{node['pid']}/status").read())[1]) >> 10
wrong_answer_count = sum(report["wrong_answer_count"] for report in reports)
print(
    f"{served_rate} tiles/s, {label}: {totals}, wrong answers {wrong_answer_count}, "
    f"longest request {max(put['longest_stall_ms'] for put in puts) / 1000:.1f} s, "
    f"largest node {max(map(get_peak_memory, cluster['nodes']))} MiB, "
    f"capacity amplification {statistics.median(report['cluster']['capacity_per_sealed_byte'] for report in reports):.2f}",
    *[put["first_error"] for put in puts if put["errors"]][:1],
    sep=", ",
)
sys.exit(wrong_answer_count > 0)
PYTHON
	"$stripeseal" cluster down --dir "$cluster" >/dev/null && rm -rf "$cluster"
}

peak=$(measure_load "$mode, closed loop" --concurrency $concurrency) || exit
echo "$peak"
for multiple in ${multiples:-2}; do
	measure_load "$mode, ${multiple}x" --rate $((${peak%% *} * multiple / generator_count)) --max-in-flight $max_in_flight || exit
done
