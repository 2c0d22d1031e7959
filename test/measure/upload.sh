#!/usr/bin/env bash
# Measures `stripeseal upload` over TLS with a create-only credential, at a round trip of 30 ms to HAProxy.
# The last run kills a node. Needs root, for a network namespace.
# Usage: test/measure/upload.sh STRIPESEAL WORK_DIRECTORY [CLUSTER_FLAG...]
set -euo pipefail
[[ -n ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
readonly stripeseal=$1 tile_count=50000 tile_size=6000
directory=$(mktemp -d -p "$2")
shift 2
stop_all() {
  jobs -p | xargs -r kill || true
  "$stripeseal" cluster down --dir "$directory/cluster"
  rm -rf "$directory"
}
ip link set lo up
"$stripeseal" cluster up --dir "$directory/cluster" --nodes 24 --tls --detach --cache-size 32MiB "$@" >/dev/null
trap stop_all EXIT
query_cluster() { jq -r "$1" "$directory/cluster/cluster.json"; }
{
  printf 'listen s3\n bind 127.0.0.1:1001\n timeout connect 1s\n timeout client 3m\n timeout server 3m\n option redispatch 1\n'
  query_cluster '.nodes[:3][] | " server node-\(.pid) \(.s3_endpoint | ltrimstr("https://"))"'
} >"$directory/haproxy.cfg"
haproxy -f "$directory/haproxy.cfg" &
python3 "$(dirname "$0")/delay_proxy.py" 1000 1001 0.015 &
credential=$("$stripeseal" credential create --dir "$directory/cluster" --verbs create --bucket slides)
run_upload() { "$stripeseal" upload --endpoint https://127.0.0.1:1000 --tls-ca "$(query_cluster .ca_file)" --sparse "$directory/input" "$1"; }
mkdir -p "$directory/input/S_files/17"
STRIPESEAL_ACCESS_KEY=$(query_cluster .access_key) STRIPESEAL_SECRET_KEY=$(query_cluster .secret_key) run_upload slides
STRIPESEAL_ACCESS_KEY=$(sed -n 's/.*ACCESS_KEY=//p' <<<"$credential")
STRIPESEAL_SECRET_KEY=$(sed -n 's/.*SECRET_KEY=//p' <<<"$credential")
export STRIPESEAL_ACCESS_KEY STRIPESEAL_SECRET_KEY
for run in 1 2 3; do
  head -c $((tile_count * tile_size)) /dev/urandom | split -b $tile_size -d -a 5 --additional-suffix _0.jpeg - "$directory/input/S_files/17/"
  run_upload "slides/run-$run"
done
"$stripeseal" status --dir "$directory/cluster" --json |
  jq -c '{all_devices: (([.capacity_bytes_written[], .ssd_bytes_written[]] | add) / (.logical_bytes_written - .staged_bytes)), staged_bytes}'
echo 'A stored slide:'
run_upload slides/run-3
echo 'With a killed gateway:'
(sleep 1 && kill -KILL "$(query_cluster '.nodes[0].pid')") &
run_upload slides/run-4
