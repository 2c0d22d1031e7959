#!/usr/bin/env bash
# Runs each case on 12 new unthrottled nodes. See docs/scale.md.
#
# Usage: TMPDIR=/dev/shm uneven-keys.sh BINARY CASE...
# Cases: put-even, put-sequential, put-flat, put-flat-paced, put-slide, get-even, get-flat, get-slide.
set -euo pipefail
binary=$1
shift
directory=$(mktemp -d)
trap '"$binary" cluster down --dir "$directory" >/dev/null 2>&1 || true; rm -rf "$directory"' EXIT

put="put --tile-size 1KiB" get="get --distribution uniform --duration 8s"
declare -A flags=(
  [put-even]="$put --duration 15s --scanners 96"
  [put-sequential]="$put --duration 15s"
  [put-flat]="$put --duration 15s --layout flat"
  [put-flat-paced]="$put --duration 8s --layout flat --rate 25000"
  [put-slide]="$put --duration 15s --scanners 1 --slide-tiles 4000000"
  [get-even]="$get --size 1GiB --slide-tiles 1000"
  [get-flat]="$get --size 1GiB --layout flat"
  [get-slide]="$get --size 150MiB"
)

for name; do
  "$binary" cluster up --dir "$directory" --detach --base-port "${BASE_PORT:-20000}" >/dev/null
  # shellcheck disable=SC2086 # The flags are separate words.
  "$binary" bench ${flags[$name]} --mode batch --json --dir "$directory" 2>"$directory/bench.log" | jq -r --arg name "$name" '.run |
    "\($name): \(.tiles_per_second | round) tiles/s, \(.errors + .refused) failed, longest stall \(.longest_stall_ms | round) ms, thousands by second: \(
    [.operations[$name[:3]].timeline[].tiles / 1000 | round] | join(" "))"'
  "$binary" status --dir "$directory" --json | jq -r '"  \(.shard_count) shards, capacity amplification \(.capacity_amplification * 100 | round / 100)"'
  sed -n 's/.*child_count=\(.*\) copy_time=\([0-9]*\.\?[0-9]\?\)[0-9]*\(.*\) handoff_time=\([0-9]*\)[.0-9]*\(.*\)/  \1 children: copy \2\3, handoff \4\5/p' "$directory"/logs/* | head -n 4
  "$binary" cluster down --dir "$directory" >/dev/null
  rm -rf "${directory:?}"/*
done
