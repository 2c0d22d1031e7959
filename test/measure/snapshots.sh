#!/bin/bash
# Measures the rebuild of a large index. Five throttled nodes each hold ENTRY_COUNT index entries, of
# tiles of 200 B. One loses its SSD, and restarts 5 s into the peak share through S3. It needs jq.
#
# Usage: snapshots.sh DIRECTORY BASE_PORT ENTRY_COUNT SECONDS
#
# STRIPESEAL is the executable of the nodes, and STRIPESEAL_BENCH that of the load generator.
set -eu
readonly stripeseal=${STRIPESEAL:-stripeseal} start_second=5
readonly generator=${STRIPESEAL_BENCH:-$stripeseal}
work_directory=$(mktemp -d "$1/snapshots-XXXXXX")
readonly cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

"$stripeseal" cluster up --dir "$cluster" --capacity-dir "$work_directory/capacity" --base-port "$2" --detach --nodes 5 --shards 20 --throttle --repair-delay 1h >/dev/null
"$generator" bench put --dir "$cluster" --bucket index --mode upload --tile-size 200 --concurrency 4 --put-tiles "$3" --duration 1h --verify none >/dev/null 2>&1
readonly data=(--dir "$cluster" --size 1GiB --seed "$RANDOM")
"$generator" bench get "${data[@]}" --cold --duration 10ms --verify none >/dev/null 2>&1
sleep 10
read_index_bytes() { "$stripeseal" status --dir "$cluster" --json | jq '.nodes[4].devices[0].bytes_written.index'; }
readonly earlier_bytes=$(read_index_bytes)
jq '.nodes[4].pid' "$cluster/cluster.json" | xargs kill -KILL
sleep 2
rm -rf "$(jq -r '.nodes[4].directory' "$cluster/cluster.json")"

"$generator" bench peak "${data[@]}" --preloaded --endpoint "$(jq -r '[.nodes[:4][].s3_endpoint] | join(",")' "$cluster/cluster.json")" \
	--scanners 42 --peak-multiple 1 --duration "$4s" --verify none --json >"$work_directory/report" 2>"$work_directory/progress" &
readonly bench_pid=$!
until grep -qs running "$work_directory/progress" || ! kill -0 $bench_pid; do sleep 0.05; done
sleep $start_second
"$stripeseal" cluster start-node --dir "$cluster" 4 >/dev/null
SECONDS=0
until [ "$("$stripeseal" status --dir "$cluster" --json | jq -r .health)" = ok ] || [ $SECONDS -gt 600 ]; do sleep 0.5; done
readonly recovery_seconds=$SECONDS
wait $bench_pid || tail -3 "$work_directory/progress"

readonly pid=$(jq '.nodes[4].pid' "$cluster/cluster.json")
jq -r --argjson start $start_second '
	.run as $run | $run.operations.put |
	"put p99 by second: \([.timeline[].p99_ms | round] | join(" "))",
	"put p99 in the worst 5 s of the rebuild: \([.timeline[$start + 4:][].window_p99_ms] | max); p50 \(.p50_ms)",
	"refused \($run.refused), errors \($run.errors), longest stall \($run.longest_stall_ms)"
' "$work_directory/report"
echo "the new node: $(awk '{print ($14 + $15) / 100}' "/proc/$pid/stat") s of CPU," \
	"$((($(read_index_bytes) - earlier_bytes) / 1000000)) MB written to the index"
echo "full redundancy $recovery_seconds s after the restart"
