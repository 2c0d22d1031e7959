#!/bin/bash
# Copies the bucket "bench" of another S3 store into a new local cluster, alternately with `rclone copy` and
# `stripeseal import`. Prints tiles a second, and the bytes that each wrote to the devices for one logical byte.
# rclone has 64 transfers, and copies only the first slide.
#
# Usage: import.sh SOURCE_ENDPOINT[,...] [RUN_COUNT] [FLAG_OF_CLUSTER_UP...]
# The source's keys are in STRIPESEAL_SOURCE_ACCESS_KEY and STRIPESEAL_SOURCE_SECRET_KEY. Fill it with
# `stripeseal bench verify --seed 1`. Needs jq and rclone. STRIPESEAL names the binary.
set -euo pipefail
readonly endpoints=$1 run_count=${2:-3} stripeseal=${STRIPESEAL:-stripeseal} slide=seed-1/A100000000_files
directory=$(mktemp -d)
trap '"$stripeseal" cluster down --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT
"$stripeseal" cluster up --dir "$directory" --detach "${@:3}" >/dev/null

# configure_remote NAME ENDPOINT ACCESS_KEY SECRET_KEY
configure_remote() {
  local prefix=RCLONE_CONFIG_$1
  export "${prefix}_TYPE=s3" "${prefix}_PROVIDER=Other" "${prefix}_ENDPOINT=$2" "${prefix}_ACCESS_KEY_ID=$3" "${prefix}_SECRET_ACCESS_KEY=$4"
}

# Prints the tiles, the logical bytes, the staged bytes, and the bytes written to capacity disks and to SSDs.
read_counters() {
  "$stripeseal" status --dir "$directory" --json |
    jq -c '[.tile_count, .logical_bytes_written, .staged_bytes, ([0, .capacity_bytes_written[]] | add), ([.ssd_bytes_written[]] | add)]'
}

# measure_copy NAME COMMAND...
measure_copy() {
  local before started_at nanoseconds
  before=$(read_counters)
  started_at=$(date +%s%N)
  "${@:2}" >/dev/null
  nanoseconds=$(($(date +%s%N) - started_at))
  sleep 2
  read_counters | jq -r --arg name "$1" --argjson before "$before" --argjson nanoseconds "$nanoseconds" '
    def format_ratio: . * 100 | round / 100;
    [., $before] | transpose | map(.[0] - .[1]) as [$tiles, $logical, $staged, $capacity, $ssd] |
    "\($name): \($tiles) tiles, \($tiles * 1e9 / $nanoseconds | round) a second; capacity disks \($capacity / ([$logical - $staged, 1] | max) | format_ratio)x, SSDs \($ssd / $logical | format_ratio)x"'
}

configure_remote SOURCE "${endpoints%%,*}" "$STRIPESEAL_SOURCE_ACCESS_KEY" "$STRIPESEAL_SOURCE_SECRET_KEY"
read -ra destination < <(jq -r '"\(.nodes[0].s3_endpoint) \(.access_key) \(.secret_key)"' "$directory/cluster.json")
configure_remote DESTINATION "${destination[@]}"
for run in $(seq "$run_count"); do
  measure_copy rclone rclone copy --config '' --quiet --metadata --transfers 64 --checkers 64 "source:bench/$slide" "destination:rclone-$run"
  measure_copy import "$stripeseal" import --dir "$directory" s3://bench "import-$run" --source-endpoint "$endpoints"
done
"$stripeseal" import --dir "$directory" s3://bench import-1 --source-endpoint "$endpoints"
