#!/bin/bash
# Offers multiples of the peak share through S3, each to a new cluster of 12 throttled nodes with 2 GiB of data.
# It prints the CPU for each operation and the p99 in ms, also of each second. It needs jq.
#
# Usage: peak-share.sh DIRECTORY BASE_PORT MULTIPLE...
#
# The rate rises for RAMP_SECONDS, 4 by default, and then holds for DURATION_SECONDS, 10 by default.
set -u
stripeseal=${STRIPESEAL:-stripeseal}
ramp_seconds=${RAMP_SECONDS:-4}
duration_seconds=$((ramp_seconds + ${DURATION_SECONDS:-10}))
work_directory=$(mktemp -d "$1/peak-share-XXXXXX") || exit
cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" &>/dev/null; rm -rf "$work_directory"' EXIT

for multiple in "${@:3}"; do
	"$stripeseal" cluster up --dir "$cluster" --base-port "$2" --detach --throttle --cache-size 16MiB >/dev/null || exit
	data=(--dir "$cluster" --size 2GiB --seed "$RANDOM" --verify none)
	"$stripeseal" bench get "${data[@]}" --cold --duration 10ms &>/dev/null || exit
	# With a thread for each core, the generator's wakeups take a sixth more CPU.
	GOMAXPROCS=8 "$stripeseal" bench peak "${data[@]}" --preloaded --s3 --scanners 200 --peak-multiple "$multiple" \
		--ramp "${ramp_seconds}s" --duration "${duration_seconds}s" --json >"$work_directory/report" 2>"$work_directory/progress" ||
		tail -3 "$work_directory/progress"
	jq --raw-output --arg multiple "$multiple" '
	  def fixed: . * 10 | round / 10;
	  def by_second: [.timeline[].p99_ms | round] | tostring;
	  .run as $run | $run.operations as $operations |
	  "\($multiple)x: write p99 \($run.worst_window_write_p99_ms | fixed) \($operations.put | by_second), put p50 \($operations.put.p50_ms | fixed), " +
	  "viewport p99 \($operations.viewport.worst_window_p99_ms | round), CPU \(.cluster.cpu_us_per_tile | round)+\(.generator_cpu_us_per_tile | round) us, " +
	  "journal \(.cluster.ssd_bytes_written.journal / .cluster.written_bytes * 100 | round / 100), " +
	  "failed \($run.refused + $run.errors), dropped \($run.dropped), wrong \(.wrong_answer_count)"
	' "$work_directory/report"
	"$stripeseal" cluster down --dir "$cluster" >/dev/null && rm -rf "$cluster"
done
