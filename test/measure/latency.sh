#!/bin/bash
# Runs one workload on a new throttled cluster with 4 GiB of data and --cache-size 16MiB, and prints
# latency in ms and capacity-disk traffic in MiB.
#
# Usage: latency.sh DIRECTORY BASE_PORT "CLUSTER_FLAGS" "BENCH_ARGUMENTS" [EVENT]
#
# EVENT is one of:
#   follower  After 4 s, kill the node that has written the most to its journal among those that lead
#             no shard. This requires fewer shards than nodes.
#   repair    Kill node 5 two seconds before the load, and time the repair that starts after --repair-delay.
set -u
stripeseal=${STRIPESEAL:-stripeseal}
work_directory=$(mktemp -d "$1/latency-XXXXXX")
cluster=$work_directory/cluster
event=${5:-}
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

# kill_node takes an index in cluster.json, or "follower".
kill_node() {
	"$stripeseal" status --dir "$cluster" --json >"$work_directory/status"
	python3 - "$work_directory/status" "$cluster/cluster.json" "$1" <<'PYTHON' || exit
import json, os, signal, sys
status, cluster = (json.load(open(path)) for path in sys.argv[1:3])
if sys.argv[3] == "follower":
    get_journal_bytes = lambda node: sum(device["bytes_written"].get("journal", 0) for device in node["devices"])
    follower = max((node for node in status["nodes"] if node["leader_count"] == 0), key=get_journal_bytes)
    killed = next(node for node in cluster["nodes"] if node["address"] == follower["address"])
else:
    killed = cluster["nodes"][int(sys.argv[3])]
os.kill(killed["pid"], signal.SIGKILL)
PYTHON
}

"$stripeseal" cluster up --dir "$cluster" --base-port "$2" --detach --throttle --cache-size 16MiB $3 >/dev/null || exit
data=(--dir "$cluster" --size 4GiB --seed "$RANDOM")
"$stripeseal" bench get "${data[@]}" --cold --duration 10ms --verify none >/dev/null 2>&1 || exit
[ "$event" = repair ] && kill_node 5
sleep 2
"$stripeseal" bench "${data[@]}" --preloaded --duration 20s --json $4 >"$work_directory/report" 2>"$work_directory/progress" &
bench_pid=$!
until grep -qs running "$work_directory/progress" || ! kill -0 $bench_pid; do sleep 0.2; done
if [ "$event" = follower ]; then
	sleep 4
	kill_node follower
fi
touch "$work_directory/degraded"
while [ "$event" = repair ] && kill -0 $bench_pid 2>/dev/null; do
	"$stripeseal" status --dir "$cluster" --json | grep -o '"degraded_segment_count": *[0-9]*' >>"$work_directory/degraded" &
	sleep 1
done
wait $bench_pid || tail -3 "$work_directory/progress"

python3 - "$work_directory/report" "$1 $3 $4 $event" "$work_directory/degraded" <<'PYTHON'
import json, sys
report = json.load(open(sys.argv[1]))
run, cluster = report["run"], report["cluster"]
read_bytes = cluster["capacity_bytes_read"]
client_share = read_bytes.get("read", 0) / max(sum(read_bytes.values()), 1)
format_causes = lambda counts: " ".join(f"{cause} {size >> 20}" for cause, size in counts.items())
lines = [
    sys.argv[2],
    f"worst write p99 {run['worst_window_write_p99_ms']:.1f}, refused {run['refused']}, errors {run['errors']}, dropped {run['dropped']}, "
    f"read amplification {cluster['read_amplification']:.2f} ({cluster['read_amplification'] * client_share:.2f} for clients), "
    f"cores {cluster['cpu_seconds'] / run['seconds']:.1f}",
    f"read: {format_causes(read_bytes)}; written: {format_causes(cluster['capacity_bytes_written'])}",
]
if counts := [line.split(":")[1].strip() for line in open(sys.argv[3])]:
    lines.append("degraded segments by second " + ",".join(counts))
for name, operation in run["operations"].items():
    if name != "read_back":
        lines.append(f"{name} {operation['tiles_per_second']:.0f}/s p50 {operation['p50_ms']:.1f} p99 {operation['p99_ms']:.1f}")
    if name in ("put", "viewport"):
        lines[-1] += " by second " + ",".join(f"{second['p99_ms']:.0f}" for second in operation["timeline"])
print("\n ".join(lines))
PYTHON
