#!/bin/bash
# Measures the write tail through S3 on 24 throttled nodes at the peak share, with 200 scanners and
# data of 10 times the caches. Two adjacent nodes are killed after 8 s and rebuilt from 16 s on, and an
# expiry wave starts after 25 s. Times are in ms unless noted. It needs jq.
#
# Usage: write-tail.sh DIRECTORY BASE_PORT [CLUSTER_FLAG...]
#
# STRIPESEAL is the executable of the nodes, and STRIPESEAL_BENCH that of the load generator.
set -eu
readonly stripeseal=${STRIPESEAL:-stripeseal} kill_second=8
readonly generator=${STRIPESEAL_BENCH:-$stripeseal}
work_directory=$(mktemp -d "$1/write-tail-XXXXXX")
readonly cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

# With 48 shards, and a stripe nearly staged in each, seals run at their steady rate from the start.
"$stripeseal" cluster up --dir "$cluster" --base-port "$2" --detach --nodes 24 --shards 48 --throttle --cache-size 16MiB --repair-delay 5s "${@:3}" >/dev/null
readonly data=(--dir "$cluster" --size 4GiB --seed "$RANDOM")
"$generator" bench get "${data[@]}" --cold --duration 10ms --verify none >/dev/null 2>&1
"$generator" bench put --dir "$cluster" --mode batch --scanners 48 --put-tiles 192000 --verify none >/dev/null 2>&1
sleep 3

"$generator" bench peak "${data[@]}" --preloaded --s3 --scanners 200 --peak-multiple 1 --wave random --duration 50s --json \
	>"$work_directory/report" 2>"$work_directory/progress" &
readonly bench_pid=$!
until grep -qs running "$work_directory/progress" || ! kill -0 $bench_pid; do sleep 0.05; done
sleep $kill_second
jq '.nodes[5,6].pid' "$cluster/cluster.json" | xargs kill -KILL
SECONDS=0
sleep 8
until [ "$("$stripeseal" status --dir "$cluster" --json | jq -r .health)" = ok ] || [ $SECONDS -gt 120 ]; do sleep 0.5; done
readonly recovery_seconds=$SECONDS
wait $bench_pid || tail -3 "$work_directory/progress"

# The windows that contain the 2 s after the kill count as a stall, and not for the p99.
jq -r --argjson kill $kill_second --argjson recovery $recovery_seconds '
	def find_worst(start; stop): [.timeline[start:stop][].window_p99_ms] | max;
	def format_windows: "\(find_worst(0; $kill - 1)) before the loss, \(find_worst($kill + 6; 25)) in the repair, \(find_worst(25; 50)) in the wave";
	.run as $run | $run.operations |
	"put p99 by second: \([.put.timeline[].p99_ms | round] | join(" "))",
	"put p99 in the worst 5 s: \(.put | format_windows); p50 \(.put.p50_ms)",
	"delete p99 in the worst 5 s: \(.delete | format_windows)",
	"batch of 256 deletes: p50 \(.wave_delete.p50_ms), p99 \(.wave_delete.p99_ms); viewport p99 \(.viewport.p99_ms)",
	"refused \($run.refused), errors \($run.errors) (\([.[].connection_errors] | add) without a response), dropped \($run.dropped), longest stall \($run.longest_stall_ms)",
	"full redundancy \($recovery) s after the loss",
	"worst write p99 \([.put, .delete | find_worst(0; $kill - 1), find_worst($kill + 6; 50)] | max)"
' "$work_directory/report"
