#!/usr/bin/env bash
# Runs many throttled node processes on one Linux machine. See docs/scale.md.
#
# Usage: many-nodes.sh BINARY CLUSTER_SIZE PHASE...
# Phases: idle, peak, faults, turnover, listing, outage, growth, feed. The last needs the Python package.
# BASE_PORT, SHARD_COUNT, MODE, RATE, DURATION and SIZE override defaults.
set -euo pipefail
binary=$1 cluster_size=$2
shift 2
directory=$(mktemp -d)
trap '"$binary" cluster down --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

list_pids() { jq -r '.nodes[].pid' "$directory/cluster.json"; }

# Prints the CPU nanoseconds of all threads of all nodes.
sum_cpu_time() {
  list_pids | while read -r pid; do cat /proc/"$pid"/task/*/schedstat; done | awk '{sum += $1} END {printf "%.0f", sum}'
}

run_bench() { "$binary" bench "$@" --dir "$directory" 2>>"$directory/bench.log" || { tail -n 5 "$directory/bench.log"; return 1; }; }

run_idle() {
  sleep 5
  local start_time start_cpu
  start_time=$(date +%s%N) start_cpu=$(sum_cpu_time)
  sleep 8
  awk -v duration=$(($(date +%s%N) - start_time)) -v cpu=$(($(sum_cpu_time) - start_cpu)) 'BEGIN {printf "idle: %.2f cores, ", cpu / duration}'
  list_pids | while read -r pid; do cat /proc/"$pid"/status; done | awk '/^RssAnon/ {sum += $2; count++} END {printf "%.0f MiB for each node\n", sum / count / 1024}'
}

run_feed() { python3 "$(dirname "$0")/../measure/change_feed.py" "$directory"; }

run_peak() {
  run_bench peak --rate "${RATE:-30000}" --duration 24s --size 768MiB --slide-tiles 2000 --scanners 64 --scans 64 --viewers 256 \
    --wave random --wave-rate 10000 --mode "${MODE:-single}"
}

# Kills three pairs of adjacent nodes, which share shards, and restarts each pair after 4 s.
kill_pairs() {
  sleep 8
  for first in 1 $((cluster_size / 3)) $((2 * cluster_size / 3)); do
    list_pids | sed -n "$((first + 1)),$((first + 2))p" | xargs kill -KILL
    sleep 4
    for index in "$first" $((first + 1)); do "$binary" cluster start-node --dir "$directory" "$index" >/dev/null; done
    sleep 2
  done
}

run_faults() {
  kill_pairs &
  run_peak
  wait $!
}

run_turnover() { run_bench turnover --mode batch --pattern waves --size "${SIZE:-512MiB}" --slide-tiles 4000 --settle 3s; }

get_status() { "$binary" status --dir "$directory" --json | jq -c "$1"; }

wait_until() { until [[ $(get_status "$1") == true ]]; do sleep 1; done; }

report_growth() {
  echo "$SECONDS s, $1: $(get_status '[.nodes[] | select(.state == "up") | .leader_count] as $leaders |
    {health, nodes: ($leaders | length), leaders: [($leaders | min), ($leaders | max)], capacity_bytes_written}')"
}

# Grows the cluster tenfold under load, and then drains and removes two of the first nodes.
run_growth() {
  run_bench peak --rate "${RATE:-5000}" --duration "${DURATION:-50s}" --size 512MiB --slide-tiles 2000 --verify all >"$directory/report" &
  sleep 5
  report_growth "before"
  "$binary" cluster add-node --dir "$directory" --count $((9 * cluster_size)) >/dev/null
  report_growth "added"
  wait_until '.health == "ok" and ([.nodes[].leader_count] | max - min <= 1)'
  report_growth "balanced"
  for id in 1 2; do "$binary" node drain --dir "$directory" "$id" >/dev/null; done
  wait_until '.nodes[0].is_drained and .nodes[1].is_drained'
  for id in 1 2; do "$binary" node remove --dir "$directory" "$id" >/dev/null; done
  wait_until '.health == "ok"'
  report_growth "removed"
  wait $!
  cat "$directory/report"
}

run_listing() {
  run_bench list --seed 1 --bucket listing --size 512MiB --slide-tiles 2000 --concurrency 1 --duration 3s --verify none "$@" | grep -E '^ +(operation|list)'
  run_bench prefix-delete --seed 1 --bucket listing --size 512MiB --slide-tiles 2000 --concurrency 1 --preloaded --verify none | grep -E '^ +prefix'
}

# Kills three adjacent nodes, which leaves their common shards without a quorum.
run_outage() {
  run_bench verify --seed 1 --bucket listing --size 512MiB --slide-tiles 2000 >/dev/null
  list_pids | sed -n 10,12p | xargs kill -KILL
  sleep 2
  get_status '{health}'
  run_listing --preloaded
}

"$binary" cluster up --dir "$directory" --detach --throttle --nodes "$cluster_size" --base-port "${BASE_PORT:-20000}" \
  --shards "${SHARD_COUNT:-$((8 * cluster_size))}" --chunk-size 128KiB --cache-size 16MiB --journal-size 128MiB >/dev/null
echo "$cluster_size nodes serve after $SECONDS s"
for phase; do "run_$phase"; done
