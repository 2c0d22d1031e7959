#!/bin/bash
# Runs one workload on a new throttled cluster whose caches hold under a tenth of the data, and
# prints latency in ms and capacity-disk traffic in MiB.
#
# Usage: latency.sh DIRECTORY BASE_PORT "CLUSTER_FLAGS" "BENCH_ARGUMENTS" [kill-follower]
#
# kill-follower kills, after 4 s, the node that has written the most to its journal among those that
# lead no shard. It requires fewer shards than nodes.
set -u
stripeseal=${STRIPESEAL:-stripeseal}
work_directory=$(mktemp -d "$1/latency-XXXXXX")
cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

"$stripeseal" cluster up --dir "$cluster" --base-port "$2" --detach --throttle --cache-size 16MiB $3 >/dev/null || exit
data=(--dir "$cluster" --size 4GiB --seed "$RANDOM")
"$stripeseal" bench get "${data[@]}" --cold --duration 10ms --verify none >/dev/null 2>&1 || exit
sleep 2
"$stripeseal" bench "${data[@]}" --preloaded --duration 24s --json $4 >"$work_directory/report" 2>"$work_directory/progress" &
bench_pid=$!
if [ $# -gt 4 ]; then
	until grep -qs running "$work_directory/progress" || ! kill -0 $bench_pid; do sleep 0.2; done
	sleep 4
	"$stripeseal" status --dir "$cluster" --json >"$work_directory/status"
	python3 - "$work_directory/status" "$cluster/cluster.json" <<'PYTHON' || exit
import json, os, signal, sys
status, cluster = (json.load(open(path)) for path in sys.argv[1:])
get_journal_bytes = lambda node: sum(device["bytes_written"].get("journal", 0) for device in node["devices"])
follower = max((node for node in status["nodes"] if node["leader_count"] == 0), key=get_journal_bytes)
os.kill(next(node["pid"] for node in cluster["nodes"] if node["address"] == follower["address"]), signal.SIGKILL)
PYTHON
fi
wait $bench_pid || tail -3 "$work_directory/progress"

python3 - "$work_directory/report" "$1 $3 $4 ${5:-}" <<'PYTHON'
import json, sys
report = json.load(open(sys.argv[1]))
run, cluster = report["run"], report["cluster"]
format_causes = lambda counts: " ".join(f"{cause} {size >> 20}" for cause, size in counts.items())
lines = [
    sys.argv[2],
    f"L1 {run['worst_window_write_p99_ms']:.1f}, refused {run['refused']}, errors {run['errors']}, dropped {run['dropped']}, "
    f"L3 {cluster['read_amplification']:.2f}, cores {cluster['cpu_seconds'] / run['seconds']:.1f}",
    f"read: {format_causes(cluster['capacity_bytes_read'])}; written: {format_causes(cluster['capacity_bytes_written'])}",
]
for name, operation in run["operations"].items():
    if name not in ("read_back", "delete"):
        lines.append(f"{name} {operation['tiles_per_second']:.0f}/s p50 {operation['p50_ms']:.1f} p99 {operation['p99_ms']:.1f}")
    if name in ("put", "viewport"):
        lines[-1] += " by second " + ",".join(f"{second['p99_ms']:.0f}" for second in operation["timeline"])
print("\n ".join(lines))
PYTHON
