#!/usr/bin/env bash
# The runs of targets.md. Usage: targets.sh MEASUREMENT...
# STRIPESEAL is the version under test, and GENERATOR the `bench` that loads it through S3. S3LOAD is the separate closed-loop
# driver and PEERS has the scripts that start SeaweedFS; neither is in this repository.
set -u
repository=$(realpath "$(dirname "$0")/../..")
STRIPESEAL=$(realpath "${STRIPESEAL:-./ss}")
export STRIPESEAL STRIPESEAL_BENCH=${GENERATOR:-$STRIPESEAL} TMPDIR=${RAM_DIRECTORY:-/dev/shm} BASE_PORT=${BASE_PORT:-20000}
readonly scripts=$repository/test/measure s3load=${S3LOAD:-./s3load} peers=${PEERS:-../shared/peers} cluster=$TMPDIR/targets-$$

start_cluster() { "$STRIPESEAL" cluster up --dir "$cluster" --base-port "$BASE_PORT" --detach "$@" >/dev/null; }
remove_cluster() { "$STRIPESEAL" cluster down --dir "$cluster" >/dev/null; rm -rf "$cluster"; }
export_s3_settings() {
  eval "$(jq -r '"export AWS_ACCESS_KEY_ID=\(.access_key) AWS_SECRET_ACCESS_KEY=\(.secret_key) S3_ENDPOINTS=\([.nodes[].s3_endpoint | ltrimstr("http://")] | join(","))"' "$cluster/cluster.json")"
}
# run_s3load CONNECTION_COUNT PUT_DURATION GET_DURATION
run_s3load() {
  "$s3load" -phases bucket,put,get -settle-duration 0s -seed $RANDOM -concurrency "$1" -put-duration "$2" -get-duration "$3" |
    jq -rs 'map("\(.phase) \(.operations_per_second | round)/s p99 \(.p99_ms) errors \(.errors)") | join(", ")'
}
measure_t1() { start_cluster; export_s3_settings; run_s3load 512 5s 4s; remove_cluster; }
measure_t2() { start_cluster; export_s3_settings; run_s3load 4 4s 3s; remove_cluster; }
measure_peer() {
  source <("$peers/start-seaweedfs.sh" "$cluster")
  run_s3load 512 5s 4s
  "$peers/stop.sh" "$cluster" KILL
  rm -rf "$cluster"
}
measure_t3() {
  start_cluster
  "$STRIPESEAL" bench peak --dir "$cluster" --mode upload --rate 605000 --duration 30s --json 2>/dev/null | jq -r '.run as $run | $run.operations as $all |
    "\($run.tiles_per_second | round)/s refused \($run.refused) errors \($run.errors) dropped \($run.dropped) wrong \(.wrong_answer_count), p99 put \($all.put.p99_ms | round)" +
    " viewport \($all.viewport.p99_ms | round) delete \($all.delete.p99_ms | round), CPU \(.cluster.cpu_us_per_tile * 10 | round / 10) us"'
  remove_cluster
}
measure_c1() {
  start_cluster --throttle --tls --cache-size 16MiB
  local data=(--dir "$cluster" --size 2GiB --seed $RANDOM --verify none)
  "$STRIPESEAL" bench get "${data[@]}" --cold --duration 10ms &>/dev/null
  "$STRIPESEAL_BENCH" bench peak "${data[@]}" --preloaded --s3 --scanners 200 --peak-multiple 1 --ramp 2s --duration 15s --json 2>/dev/null |
    jq -r '.run as $run | $run.operations as $all | "\(.cluster.cpu_us_per_tile | round) us, put p50 \($all.put.p50_ms) p99 \($all.put.p99_ms)," +
      " viewport p99 \($all.viewport.p99_ms | round), failed \($run.refused + $run.errors + $run.dropped) wrong \(.wrong_answer_count)"'
  remove_cluster
}
measure_r1() { DURATION_SECONDS=10 "$scripts/isolation.sh" "$TMPDIR" "$BASE_PORT" "--samplers 2048 --bulk-scans 24"; }
measure_l1() { "$scripts/write-tail.sh" "$TMPDIR" "$BASE_PORT" | sed '1d;$d'; }
measure_l6() { DURATION_SECONDS=8 "$scripts/peak-share.sh" "$TMPDIR" "$BASE_PORT" ${MULTIPLES:-3 4 5 6}; }
measure_w5() { WARMUP=25s "$scripts/wear.sh" /var/tmp "$BASE_PORT" 45s "--nodes 24 --throttle --chunk-size 128KiB" "--s3 --peak-multiple 1 --scanners 200" | cut -d: -f2-; }
measure_s1() { MODE=single "$repository/test/scale/many-nodes.sh" "$STRIPESEAL" 300 idle faults | grep -E "${S1_PATTERN:-serve a|idle|total|stall|wrong|node CPU|worst|^ +(put|viewport|scan|delete) }" | tr -s ' '; }
# run_python_rates ARGUMENT... uses the package of the current directory. PYTHON has boto3, tensorstore and PyTorch.
run_python_rates() { PYTHONPATH=python/src "${PYTHON:-python3}" "$scripts/python_rates.py" "$@" --runs 1 | grep -v '^|--'; }
measure_r2() { run_python_rates warm; }
measure_r3() { run_python_rates shuffle; }

for measurement; do
  started_at=$SECONDS
  output=$("measure_$measurement" 2>&1)
  echo "$measurement ($((SECONDS - started_at)) s): $output"
done
