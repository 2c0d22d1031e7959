#!/bin/bash
# Prints the nodes' CPU time for each tile, and their SSD bytes for each written byte, at the peak share on four
# RAM-backed clusters at once: with three key layouts, and with 2,000 denied requests a second beside the first.
# MODE, if given, is that of `stripeseal settings --audit`. Linux only.
#
# Usage: audit.sh BASE_PORT [MODE]
set -u
stripeseal=${STRIPESEAL:-stripeseal}
mode=${2:-}

send_denied_requests() {
  python3 - "$1" <<'PYTHON'
import http.client, sys, time, uuid
connection = http.client.HTTPConnection(sys.argv[1].removeprefix("http://"))
started_at = time.monotonic()
for index in range(2000 * 32):
    time.sleep(max(started_at + index / 2000 - time.monotonic(), 0))
    connection.request("GET", f"/bench/{uuid.uuid4().hex}/tile")
    connection.getresponse().read()
PYTHON
}

measure() {
  local name=$1 layout=$2 base_port=$3 cluster
  cluster=$(mktemp -d /dev/shm/audit-XXXXXX)
  "$stripeseal" cluster up --dir "$cluster" --nodes 8 --base-port "$base_port" --detach >/dev/null
  [[ -z $mode ]] || "$stripeseal" settings --dir "$cluster" --audit "$mode" >/dev/null
  if [[ $name == denied ]]; then
    send_denied_requests "$(jq -r '.nodes[0].s3_endpoint' "$cluster/cluster.json")" &
  fi
  "$stripeseal" bench peak --dir "$cluster" --s3 --scanners 200 --peak-multiple 1 --layout "$layout" --seed 7 --slide-tiles 2000 --size 64MiB --duration 30s --json 2>/dev/null |
    jq -r --arg name "$name" '"\($name): cpu_us_per_tile \(.cluster.cpu_us_per_tile) ssd_per_written_byte \(.cluster.ssd_per_written_byte) put_p99_ms \(.run.operations.put.p99_ms)"'
  wait
  "$stripeseal" status --dir "$cluster" --json | jq -r --arg name "$name" '"\($name): audit_log_bytes \(.audit_log_bytes) logical_bytes \(.logical_bytes_written)"'
  "$stripeseal" cluster down --dir "$cluster" >/dev/null
  rm -rf "$cluster"
}

{
  measure deepzoom deepzoom "$1" &
  measure flat flat $(($1 + 100)) &
  measure uuid uuid $(($1 + 200)) &
  measure denied deepzoom $(($1 + 300)) &
  wait
} | sort
