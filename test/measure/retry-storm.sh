#!/bin/bash
# Pauses all six nodes of a cluster for 5 s, under S3 requests at 60% of its capacity from callers that time out and
# retry twice. It prints how long after the pause the service is full again. It needs jq.
#
# Usage: retry-storm.sh DIRECTORY BASE_PORT NODE_CPUS put|get [CALLER_TIMEOUT...]
#
# NODE_CPUS is in the format of taskset. The service is full once no call fails, and the p99 is below 1 s.
# PAUSE_SECONDS=0 gives a control.
set -u
stripeseal=${STRIPESEAL:-stripeseal}
pause_start_seconds=5 pause_seconds=${PAUSE_SECONDS:-5} duration_seconds=${DURATION_SECONDS:-40}
timeouts=${*:5}
work_directory=$(mktemp -d "$1/retry-storm-XXXXXX") || exit
cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" &>/dev/null; rm -rf "$work_directory"' EXIT

taskset -c "$3" "$stripeseal" cluster up --dir "$cluster" --base-port "$2" --nodes 6 --shards 12 --chunk-size 256KiB \
	--journal-size 128MiB --cache-size 8MiB --detach &>/dev/null || exit
load=(bench "$4" --dir "$cluster" --s3 --scanners 50 --verify none --json)
if [[ $4 == get ]]; then
	load+=(--seed 1 --size 400MiB --slide-tiles 1000 --cold --distribution uniform)
	"$stripeseal" "${load[@]}" --duration 10ms &>/dev/null || exit
	load+=(--preloaded)
fi
capacity=$("$stripeseal" "${load[@]}" --concurrency 128 --duration 6s 2>/dev/null | jq '.run.tiles_per_second | round')
mapfile -t node_pids < <(jq '.nodes[].pid' "$cluster/cluster.json")

for timeout in ${timeouts:-3s 1s}; do
	"$stripeseal" "${load[@]}" --rate $((capacity * 6 / 10)) --max-in-flight 200000 --s3-timeout "$timeout" --s3-retries 2 \
		--duration "${duration_seconds}s" >"$work_directory/report" 2>"$work_directory/progress" &
	sleep $pause_start_seconds
	kill -STOP "${node_pids[@]}"
	sleep $pause_seconds
	kill -CONT "${node_pids[@]}"
	wait $! || tail -3 "$work_directory/progress" >&2
	jq --raw-output --arg operation "$4" --arg title "capacity $capacity/s, timeout $timeout" --argjson resume $((pause_start_seconds + pause_seconds)) '
	  .wrong_answer_count as $wrong | .run | .operations[$operation].timeline as $seconds |
	  ([$seconds | to_entries[] | select(.value.failures > 0 or .value.p99_ms > 1000) | .key + 1] + [$resume] | max) as $recovery |
	  "\($title): full service after \($recovery - $resume) s, \(.refused + .errors + .dropped) failed calls, \($wrong) wrong answers",
	  "  served each second: \([$seconds[].tiles])", "  failed each second: \([$seconds[].failures])",
	  "  p99 of each second, ms: \([$seconds[].p99_ms | round])"
	' "$work_directory/report"
done
