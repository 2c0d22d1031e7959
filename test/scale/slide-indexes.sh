#!/usr/bin/env bash
# Stores many real tiles in slide indexes, runs the peak mix on them while nodes die, and verifies them. See docs/scale.md.
#
# Usage: slide-indexes.sh BINARY [TILE_COUNT]
# BASE_PORT, NODE_COUNT, TILE_SIZE, INDEXED_SHARE, LAYOUT, SLIDE_TILES, RATE and DURATION override defaults. The cluster is in TMPDIR.
set -euo pipefail
binary=$1 tile_count=${2:-100000000} node_count=${NODE_COUNT:-8} tile_size=${TILE_SIZE:-300}
directory=$(mktemp -d)
trap '"$binary" cluster down --dir "$directory" >/dev/null; rm -rf "$directory"' EXIT

run_bench() {
  "$binary" bench "$@" --dir "$directory" --seed 1 --layout "${LAYOUT:-deepzoom}" --slide-tiles "${SLIDE_TILES:-100000}" \
    --tile-size "$tile_size" --size $((tile_count * tile_size)) 2>>"$directory/bench.log" || { tail -n 5 "$directory/bench.log"; return 1; }
}

get_status() { "$binary" status --dir "$directory" --json | jq -c "$1"; }

# wait_until CONDITION SECONDS
wait_until() {
  local deadline=$((SECONDS + $2))
  until [[ $(get_status "$1") == true ]]; do
    ((SECONDS < deadline)) || { echo "$1 is false after $2 s"; "$binary" status --dir "$directory"; return 1; }
    sleep 2
  done
}

report() {
  echo "$SECONDS s, $1: $(get_status '{health, tile_count, slide_index_tile_count,
    ssd_bytes_per_tile: (.index_bytes / .tile_count * 10 | round / 10), capacity_bytes_written}')," \
    "$(find "$directory" -name '*.sst' | wc -l) index tables"
}

kill_node() { kill -KILL "$(jq ".nodes[$1].pid" "$directory/cluster.json")"; }

start_node() { "$binary" cluster start-node --dir "$directory" "$1" >/dev/null; }

# Kills two nodes at once, and later one that returns with an empty SSD.
inject_faults() {
  sleep 10
  kill_node 1
  kill_node 2
  sleep 10
  start_node 1
  start_node 2
  wait_until '.health == "ok"' 300
  kill_node 3
  sleep 1
  rm -r "$(jq -r '.nodes[3].directory' "$directory/cluster.json")"
  start_node 3
  local started_at=$SECONDS
  wait_until '.health == "ok"' 1800
  echo "full redundancy $((SECONDS - started_at)) s after the start with an empty SSD"
}

"$binary" cluster up --dir "$directory" --capacity-dir "$directory/capacity" --detach --nodes "$node_count" --base-port "${BASE_PORT:-20000}" \
  --shards $((2 * node_count)) --capacity-size 400GiB --cache-size 64MiB --journal-size 256MiB --slide-index-delay 10s >/dev/null
run_bench get --mode batch --cold --duration 1s --verify none >/dev/null
report "uploaded"
# Staged tiles get no index. Tiles of under 300 bytes may not pay for all tables, and then need a lower INDEXED_SHARE.
wait_until ".slide_index_tile_count >= ($tile_count - .staged_bytes / $tile_size) * ${INDEXED_SHARE:-0.99}" 3600
report "indexed"
sleep 120
report "two minutes later"
run_bench verify --mode batch --preloaded
inject_faults &
run_bench peak --preloaded --mode batch --rate "${RATE:-8000}" --duration "${DURATION:-90s}" --verify all
wait $!
report "verified"
