#!/bin/bash
# Measures viewports at the peak share through S3, beside bulk readers, on a new cluster of 12 throttled
# nodes with 4 GiB of data and --cache-size 16MiB. It prints one line, and needs jq.
#
# Usage: isolation.sh DIRECTORY BASE_PORT "BENCH_ARGUMENTS" [EVENT]
#
# BENCH_ARGUMENTS select the bulk readers, such as "--samplers 512". They run in a process of their own, so that
# they do not delay the generator of the viewports. It starts 3 s earlier, and reads another 4 GiB, because the
# peak mix deletes slides. EVENT is one of:
#   down    Kill node 5 before the load. Its chunks are decoded on each read.
#   repair  The same, and its repair runs during the load.
#   shared  The viewers read the bulk readers' slides, from a third process. The peak mix reads only scans.
#
# STRIPESEAL and STRIPESEAL_BENCH select the programs of the cluster and of the load. "disk time" is the
# share of all live disks' time that one seek for each sample accounts for.
set -u
stripeseal=${STRIPESEAL:-stripeseal}
bench=${STRIPESEAL_BENCH:-$stripeseal}
event=${4:-}
repair_delay=$([ "$event" = repair ] && echo 3s || echo 1h)
work_directory=$(mktemp -d "$1/isolation-XXXXXX")
cluster=$work_directory/cluster
trap '"$stripeseal" cluster down --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

"$stripeseal" cluster up --dir "$cluster" --base-port "$2" --detach --throttle --cache-size 16MiB --repair-delay "$repair_delay" >/dev/null || exit
data=(--dir "$cluster" --size 4GiB --verify none --json)
peak_seed=$RANDOM
bulk_seed=$((peak_seed + 1))
for seed in $peak_seed $bulk_seed; do
	"$bench" bench get "${data[@]}" --seed "$seed" --cold --duration 10ms >/dev/null 2>&1 || exit
done
disk_count=48
if [ "$event" = down ] || [ "$event" = repair ]; then
	kill -KILL "$(jq '.nodes[5].pid' "$cluster/cluster.json")"
	disk_count=44
fi
read -ra arguments <<<"$3"
duration=${DURATION_SECONDS:-20}
"$bench" bench get "${data[@]}" --seed $bulk_seed --preloaded --s3 --cold --access samples --concurrency 1 --duration $((duration + 3))s \
	"${arguments[@]}" >"$work_directory/bulk" 2>"$work_directory/bulk-progress" || tail -1 "$work_directory/bulk-progress" &
sleep 3
scan_share=0.5
echo '{}' >"$work_directory/viewers"
if [ "$event" = shared ]; then
	scan_share=1
	"$bench" bench get "${data[@]}" --seed $bulk_seed --preloaded --s3 --cold --access viewports --rate 4002 --duration "${duration}s" \
		>"$work_directory/viewers" 2>"$work_directory/viewer-progress" || tail -1 "$work_directory/viewer-progress" &
fi
"$bench" bench peak "${data[@]}" --seed $peak_seed --preloaded --s3 --scanners 200 --peak-multiple 1 --scan-share $scan_share --duration "${duration}s" \
	>"$work_directory/report" 2>"$work_directory/progress" || tail -1 "$work_directory/progress"
wait
jq -r --arg run "$3 $event" --argjson disk_count $disk_count --slurpfile bulk "$work_directory/bulk" --slurpfile viewers "$work_directory/viewers" '
($bulk[0].run.operations + .run.operations + $viewers[0].run.operations) as $all | [
	"[\($run)] viewport p50 \($all.viewport.p50_ms | round) p99 \($all.viewport.p99_ms | round) ms",
	"by second \($all.viewport.timeline | map(.p99_ms | round | tostring) | join(" "))",
	"failed \($all.viewport.refused + $all.viewport.errors)", "scan p99 \($all.scan.p99_ms | round)", "put p99 \($all.put.p99_ms | round)",
	($all.sample // empty | "samples \(.tiles_per_second | round)/s (disk time \(.tiles_per_second * 0.805 / $disk_count | round)%, refused \(.refused))"),
	($all.bulk_scan // empty | "bulk scans \(.tiles_per_second | round)/s"),
	"repair \((.cluster.capacity_bytes_written.repair // 0) / 1048576 | round) MiB"
] | join(", ")' "$work_directory/report"
