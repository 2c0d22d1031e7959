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
# run_s3load CONNECTION_COUNT PUT_DURATION GET_DURATION [FLAG...]
run_s3load() {
  "$s3load" -phases bucket,put,get -settle-duration 0s -seed $RANDOM -concurrency "$1" -put-duration "$2" -get-duration "$3" "${@:4}" |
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
  "$STRIPESEAL_BENCH" bench peak "${data[@]}" --preloaded --s3 --scanners 200 --peak-multiple 1 ${RAMP---ramp 2s} --duration 15s --json 2>/dev/null |
    jq -r '.run as $run | $run.operations as $all | "\(.cluster.cpu_us_per_tile | round) us, put p50 \($all.put.p50_ms) p99 \($all.put.p99_ms)," +
      " viewport p99 \($all.viewport.p99_ms | round), reads \(.cluster.read_amplification * 100 | round / 100)x, failed \($run.refused + $run.errors + $run.dropped) wrong \(.wrong_answer_count)"'
  remove_cluster
}
measure_r1() { DURATION_SECONDS=10 "$scripts/isolation.sh" "$TMPDIR" "$BASE_PORT" "--samplers 2048 --bulk-scans 24"; }
measure_l1() { "$scripts/write-tail.sh" "$TMPDIR" "$BASE_PORT" | sed '1d;$d'; }
measure_l6() { DURATION_SECONDS=8 "$scripts/peak-share.sh" "$TMPDIR" "$BASE_PORT" ${MULTIPLES:-3 4 5 6}; }
measure_l8() { for operation in put get; do DURATION_SECONDS=30 "$scripts/retry-storm.sh" "$TMPDIR" "$BASE_PORT" 0-3 $operation 1s | head -1; done; }
# measure_l9 offers six nodes on two cores twice the cold reads that they serve in a closed loop.
measure_l9() {
  taskset -c 0,2 "$STRIPESEAL" cluster up --dir "$cluster" --base-port "$BASE_PORT" --detach --nodes 6 --cache-size 16MiB >/dev/null
  local capacity load=(taskset -c 4-31 "$STRIPESEAL_BENCH" bench get --dir "$cluster" --s3 --seed 1 --size 600MiB --cold --distribution uniform --verify none --json)
  "${load[@]}" --duration 10ms &>/dev/null
  capacity=$("${load[@]}" --preloaded --concurrency 512 --duration 6s 2>/dev/null | jq '.run.tiles_per_second | round')
  "${load[@]}" --preloaded --rate $((2 * capacity)) --max-in-flight 30000 --duration 16s 2>/dev/null | jq -r --argjson capacity "$capacity" '
    "\([.run.operations.get.timeline[6:16][].tiles] | add * 10 / $capacity | round)% of \($capacity)/s, reads \(.cluster.read_amplification * 10 | round / 10)x, errors \(.run.errors) wrong \(.wrong_answer_count)"'
  remove_cluster
}
# measure_p12 expires whole studies with long keys by DeleteObjects, at three times the peak share.
measure_p12() {
  start_cluster --throttle --cache-size 16MiB
  "$STRIPESEAL_BENCH" bench peak --dir "$cluster" --size 4GiB --layout dicomweb --s3 --scanners 200 --peak-multiple "${MULTIPLE:-3}" --ramp 2s --expiry pages --wave studies \
    --duration 40s --verify none --json 2>/dev/null | jq -r '.run as $run | $run.operations.put.timeline as $seconds |
    "worst put p99 of 5 s: \([$seconds[7:19][].window_p99_ms] | max | round) ms before the wave, \([$seconds[20:40][].window_p99_ms] | max | round) in it;" +
    " failed \($run.refused + $run.errors + $run.dropped) wrong \(.wrong_answer_count)"'
  remove_cluster
}
# measure_s5 times the repair of one of 24 throttled nodes, with 16+3 stripes, at the peak share.
measure_s5() {
  start_cluster --nodes 24 --throttle --cache-size 16MiB --journal-size 256MiB --repair-delay 5s
  local data=(--dir "$cluster" --size "${SIZE:-64GiB}" --seed 1) lost_bytes
  "$STRIPESEAL" bench get "${data[@]}" --cold --duration 10ms --verify none &>/dev/null
  "$STRIPESEAL_BENCH" bench peak "${data[@]}" --preloaded --scanners 200 --peak-multiple 1 --ramp 2s --duration "${DURATION:-150s}" --json 2>/dev/null >"$cluster/report" &
  sleep 10
  lost_bytes=$("$STRIPESEAL" status --dir "$cluster" --json | jq '[.nodes[5].devices[1:][].used_bytes] | add')
  kill -KILL "$(jq '.nodes[5].pid' "$cluster/cluster.json")"
  local killed_at=$SECONDS
  sleep 8
  until [[ $("$STRIPESEAL" status --dir "$cluster" --json | jq -r .health) == ok ]] || ((SECONDS > killed_at + 400)); do sleep 1; done
  echo "$lost_bytes bytes of chunks, health ok after $((SECONDS - killed_at)) s"
  wait
  jq -r '"p99 put \(.run.operations.put.p99_ms | round) viewport \(.run.operations.viewport.p99_ms | round), failed \(.run.refused + .run.errors + .run.dropped) wrong \(.wrong_answer_count)"' "$cluster/report"
  remove_cluster
}
measure_w5() { WARMUP=25s "$scripts/wear.sh" /var/tmp "$BASE_PORT" 45s "--nodes 24 --throttle --chunk-size 128KiB" "--s3 --peak-multiple 1 --scanners 200" | cut -d: -f2-; }
measure_s1() { MODE=single "$repository/test/scale/many-nodes.sh" "$STRIPESEAL" 300 idle faults | grep -E "${S1_PATTERN:-serve a|idle|total|stall|wrong|node CPU|worst|^ +(put|viewport|scan|delete) }" | tr -s ' '; }
# run_python_rates ARGUMENT... uses the package of the current directory. PYTHON has boto3, tensorstore and PyTorch.
run_python_rates() { PYTHONPATH=python/src "${PYTHON:-python3}" "$scripts/python_rates.py" "$@" --runs 1 | grep -v '^|--'; }
measure_r2() { run_python_rates warm; }
measure_r3() { run_python_rates shuffle; }
# run_bench ARGUMENT... prints the tiles a second.
run_bench() { "$STRIPESEAL" bench "$@" --dir "$cluster" --json 2>/dev/null | jq -j '"\(.run.tiles_per_second | round) (failed \(.run.refused + .run.errors + .wrong_answer_count)) "'; }
measure_native() {
  start_cluster
  run_bench put --mode batch --duration 3s
  run_bench put --mode upload --duration 4s
  run_bench get --mode batch --size 1GiB --duration 2s
  remove_cluster
}
measure_peer_native() {
  source <("$peers/start-seaweedfs.sh" "$cluster")
  S3_ENDPOINTS=$SEAWEEDFS_LEADER run_s3load 512 4s 3s -protocol seaweedfs -assign-count 16
  "$peers/stop.sh" "$cluster" KILL
  rm -rf "$cluster"
}
measure_u1() { "$scripts/upload.sh" "$STRIPESEAL" "$TMPDIR" --throttle --capacity-size 2GiB 2>&1 | grep -o '[0-9]* files/s\|"all_devices":....\|.*error.*' | paste -sd' '; }
measure_u2() {
  start_cluster --throttle --tls
  "$STRIPESEAL" bench peak --dir "$cluster" --s3 --scanners 200 --peak-multiple 1 --size 512MiB --ramp 2s --duration 34s &>/dev/null &
  PYTHONPATH=python/src "${PYTHON:-python3}" "$scripts/change_feed.py" "$cluster" 100 5 10 | tail -1
  wait
  remove_cluster
}
run_large_objects() {
  "$s3load" -phases bucket -bucket large
  "$scripts/large-objects.sh" "http://${S3_ENDPOINTS%%,*}" large | sed 's| MB/s||g; s/parts of //' | paste -sd';'
}
measure_large() { start_cluster; export_s3_settings; run_large_objects; remove_cluster; }
# run_import copies the bucket "bench" of S3_ENDPOINTS, after filling it with SIZE.
run_import() {
  local -x STRIPESEAL_SOURCE_ACCESS_KEY=$AWS_ACCESS_KEY_ID STRIPESEAL_SOURCE_SECRET_KEY=$AWS_SECRET_ACCESS_KEY
  local endpoints=http://${S3_ENDPOINTS//,/,http://}
  STRIPESEAL_ACCESS_KEY=$AWS_ACCESS_KEY_ID STRIPESEAL_SECRET_KEY=$AWS_SECRET_ACCESS_KEY \
    "$STRIPESEAL" bench verify --endpoint "$endpoints" --seed 1 --slide-tiles 10000 --size "$1" &>/dev/null
  "$scripts/import.sh" "$endpoints" 1 --base-port $((BASE_PORT + 900)) 2>/dev/null | sed 's/capacity disks //; s/ a second//' | head -2 | paste -sd' '
}
measure_import() { start_cluster; export_s3_settings; run_import 1500MiB; remove_cluster; }
measure_peer_tools() {
  source <("$peers/start-seaweedfs.sh" "$cluster")
  run_large_objects
  run_import 230MiB
  "$peers/stop.sh" "$cluster" KILL
  rm -rf "$cluster"
}
# measure_w2_faults kills two random nodes for 5 s, every 15 s.
measure_w2_faults() {
  start_cluster --nodes 24 --shards 8 --chunk-size 128KiB --cache-size 32MiB --volatile-writes
  "$STRIPESEAL" bench turnover --dir "$cluster" --json --mode batch --batch-tiles 256 --size 400MiB --slide-tiles 2000 --rate 7000 --pattern "${PATTERN:-uniform}" 2>/dev/null >"$cluster/report" &
  local load_pid=$! fault_count=0 indexes index
  while sleep 10 && kill -0 $load_pid 2>/dev/null; do
    indexes=$(shuf -i 0-23 -n 2)
    for index in $indexes; do kill -KILL "$(jq ".nodes[$index].pid" "$cluster/cluster.json")"; done
    sleep 5
    for index in $indexes; do "$STRIPESEAL" cluster start-node --dir "$cluster" "$index" >/dev/null; done
    ((fault_count++))
  done
  sleep 3
  jq -c '{refused: .run.refused, errors: .run.errors, wrong_answer_count}' "$cluster/report"
  "$STRIPESEAL" status --dir "$cluster" --json | jq -c --argjson fault_count $fault_count '{$fault_count, capacity_amplification, capacity_bytes_written, logical_bytes_written, staged_bytes}'
  remove_cluster
}

for measurement; do
  started_at=$SECONDS
  output=$("measure_$measurement" 2>&1)
  echo "$measurement ($((SECONDS - started_at)) s): $output"
done
