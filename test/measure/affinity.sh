#!/bin/bash
# Runs the peak mix through deploy/haproxy-affinity.cfg, with its routing rule or without it, and prints the CPU time of the
# nodes and of HAProxy for each operation. It needs haproxy and jq.
#
# Usage: affinity.sh DIRECTORY BASE_PORT on|off [NODE_COUNT]
set -euo pipefail
stripeseal=${STRIPESEAL:-stripeseal}
proxy_port=$2 node_count=${4:-12} duration_seconds=${DURATION_SECONDS:-20}
work_directory=$(mktemp -d "$1/affinity-XXXXXX")
cluster=$work_directory/cluster config=$work_directory/haproxy.cfg proxy_pid=
trap 'kill $proxy_pid 2>/dev/null || true; "$stripeseal" cluster down --dir "$cluster" &>/dev/null; rm -rf "$work_directory"' EXIT

"$stripeseal" cluster up --dir "$cluster" --base-port $((proxy_port + 1)) --nodes "$node_count" --tls --throttle --cache-size 16MiB \
	--chunk-size 256KiB --detach >/dev/null
# The generator trusts the cluster's authority, so the proxy uses the certificate of a node.
cat "$cluster"/tls/node.{crt,key} >"$work_directory/stripeseal.pem"
cp "$cluster/tls/ca.crt" "$work_directory/stripeseal-ca.crt"
"$stripeseal" status --dir "$cluster" --json | jq --raw-output '.nodes[] | "  server node-\(.id) \(.s3_endpoint | ltrimstr("https://"))"' >"$work_directory/servers"
sed -e "/# List every node/r $work_directory/servers" -e '/^  server /d' -e "s|/etc/haproxy|$work_directory|" -e "s|:7401|127.0.0.1:$proxy_port|" \
	"$(dirname "$0")/../../deploy/haproxy-affinity.cfg" >"$config"
# The generator stands for an SDK, whose writes have IDs.
sed -i '/use_backend/d' "$config"
[[ $3 == on ]] || sed -i '/use-server/d' "$config"
printf 'global\n  nbthread 4\n  maxconn 4000\n' >>"$config"
haproxy -f "$config" &
proxy_pid=$!

# sum_cpu_ticks takes process IDs.
sum_cpu_ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }

mapfile -t node_pids < <(jq '.nodes[].pid' "$cluster/cluster.json")
data=(--dir "$cluster" --seed 7 --size 1GiB --slide-tiles 2000)
"$stripeseal" bench get "${data[@]}" --cold --duration 10ms &>/dev/null
node_ticks=$(sum_cpu_ticks "${node_pids[@]}")
"$stripeseal" bench peak "${data[@]}" --preloaded --verify none --endpoint "https://127.0.0.1:$proxy_port" --scanners 200 --peak-multiple 1 --ramp 2s \
	--duration "${duration_seconds}s" --json 2>/dev/null >"$work_directory/report"
jq --raw-output --arg mode "$3" --argjson tick $((1000000 / $(getconf CLK_TCK))) --argjson proxy "$(sum_cpu_ticks $proxy_pid)" \
	--argjson nodes $(($(sum_cpu_ticks "${node_pids[@]}") - node_ticks)) '
  .wrong_answer_count as $wrong | .run |
  "affinity \($mode): nodes \($nodes * $tick / .tiles | round) us, proxy \($proxy * $tick / .tiles | round) us, put p50 \(.operations.put.p50_ms) ms, " +
  "\(.refused + .errors + .dropped) failures, \($wrong) wrong answers"
' "$work_directory/report"
