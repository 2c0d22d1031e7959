#!/usr/bin/env bash
# Measures `stripeseal import --follow` between two clusters of 24 nodes, over TLS at a round trip of 80 ms, while 30
# scanners write at the peak share. It prints the lag, the time from a slide's completion to its whole copy, the backup's
# amplification, and the rate of a catch-up. Needs root, for a network namespace, and 10 GB in WORK_DIRECTORY.
# The environment may set RATE (puts a second), LAYOUT (of bench), INTERVAL and PARTITION_COUNT (of the followers) and
# UNDELETE_PERIOD (of the backup). WORKLOAD=peak adds the reads and deletes of the peak mix, except before the catch-up.
# Usage: test/measure/second_site.sh STRIPESEAL WORK_DIRECTORY [CLUSTER_FLAG...]
set -euo pipefail
[[ -n ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
readonly stripeseal=$1 rate=${RATE:-7200} partition_count=${PARTITION_COUNT:-1} tile_count=30000
directory=$(mktemp -d -p "$2")
shift 2
stop_all() {
  jobs -p | xargs -r kill 2>/dev/null || true
  for site in main backup; do "$stripeseal" cluster down --dir "$directory/$site" >/dev/null; done
  cat "$directory/follower.log" >&2
  rm -rf "$directory"
}
ip link set lo up
trap stop_all EXIT
"$stripeseal" cluster up --dir "$directory/main" --base-port 2000 --nodes 24 --tls --detach --cache-size 32MiB "$@" >/dev/null
"$stripeseal" cluster up --dir "$directory/backup" --base-port 3000 --nodes 24 --tls --detach --cache-size 32MiB "$@" >/dev/null
query_main() { jq -r "$1" "$directory/main/cluster.json"; }
query_backup() { "$stripeseal" status --dir "$directory/backup" --json | jq -r "$1"; }
STRIPESEAL_ACCESS_KEY=$(query_main .access_key) STRIPESEAL_SECRET_KEY=$(query_main .secret_key)
export STRIPESEAL_ACCESS_KEY STRIPESEAL_SECRET_KEY STRIPESEAL_SOURCE_ACCESS_KEY=$STRIPESEAL_ACCESS_KEY STRIPESEAL_SOURCE_SECRET_KEY=$STRIPESEAL_SECRET_KEY
for index in 0 1 2; do python3 "$(dirname "$0")/delay_proxy.py" $((1000 + index)) $((2001 + 2 * index)) 0.04 & done

upload_slide() { "$stripeseal" upload --endpoint https://127.0.0.1:2007 --tls-ca "$(query_main .ca_file)" --sparse "$directory/input" "$1" >/dev/null 2>&1; }
run_bench() { "$stripeseal" bench "$@" --dir "$directory/main" --bucket slides --mode batch --scanners 30 --layout "${LAYOUT:-deepzoom}" --verify none >"$directory/bench.log"; }
start_followers() {
  followers=()
  for number in $(seq "$partition_count"); do
    "$stripeseal" import --dir "$directory/backup" s3://slides slides --follow --delete --partition "$number/$partition_count" ${INTERVAL:+--follow-interval "$INTERVAL"} \
      --source-endpoint https://127.0.0.1:1000,https://127.0.0.1:1001,https://127.0.0.1:1002 --source-ca "$(query_main .ca_file)" 2>>"$directory/follower.log" &
    followers+=($!)
  done
}
# print_elapsed START prints the seconds since that value of EPOCHREALTIME.
print_elapsed() { jq -n "$EPOCHREALTIME - $1 | . * 10 | round / 10"; }
wait_until_current() {
  local now
  now=$(date -u +%FT%T.%3NZ)
  until [[ $(query_backup '.backups[0].complete_until // ""') > $now ]]; do sleep 0.3; done
}

mkdir -p "$directory/input/S_files/17"
upload_slide slides
head -c $((tile_count * 6000)) /dev/urandom | split -b 6000 -d -a 5 --additional-suffix _0.jpeg - "$directory/input/S_files/17/"
load_arguments=(put --rate "$rate")
if [[ ${WORKLOAD:-} == peak ]]; then
  run_bench get --seed 1 --size 512MiB --cold --duration 10ms
  load_arguments=(peak --seed 1 --size 512MiB --preloaded --rate $((rate * 1009 / 300)))
fi
start_followers
wait_until_current
[[ -z ${UNDELETE_PERIOD:-} ]] || "$stripeseal" bucket set --dir "$directory/backup" --bucket slides --undelete-period "$UNDELETE_PERIOD" >/dev/null
"$stripeseal" changes --dir "$directory/backup" --bucket slides --follow --event completed >"$directory/completed" &

run_bench "${load_arguments[@]}" --duration 45s &
load=$!
while kill -0 $load 2>/dev/null && sleep 1; do query_backup .replication_lag_seconds; done >"$directory/lags" &
for run in 1 2 3; do
  sleep 4
  upload_slide "slides/run-$run"
  completed_at=$EPOCHREALTIME
  until grep -q "run-$run/" "$directory/completed"; do sleep 0.1; done
  echo "from a completion to the whole copy: $(print_elapsed "$completed_at") s"
done
wait $load
wait_until_current
jq -sc 'sort | {median_lag: .[length / 2 | floor], max_lag: .[-1]}' "$directory/lags"
query_backup '{tile_count, staged_bytes, capacity_amplification, ssd_amplification,
  all_devices: (([.capacity_bytes_written[], .ssd_bytes_written[]] | add) / (.logical_bytes_written - .staged_bytes))} | tojson'

kill -KILL "${followers[@]}"
stored_count=$(query_backup .tile_count)
run_bench put --rate "$rate" --duration 20s
started_at=$EPOCHREALTIME
start_followers
wait_until_current
elapsed=$(print_elapsed "$started_at")
query_backup "\"catch-up: \(.tile_count - $stored_count) tiles in $elapsed s, \((.tile_count - $stored_count) / $elapsed | round) a second\""
"$stripeseal" import --dir "$directory/backup" s3://slides slides --delete --dry-run --source-endpoint https://127.0.0.1:2007 --source-ca "$(query_main .ca_file)" 2>/dev/null | tail -1
