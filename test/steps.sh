# Sourced by the scripts that run checks concurrently.
background_process_ids=()

# get_core_share DIVISOR prints that fraction of the machine's cores, and at least 2.
get_core_share() {
  local share=$((${GOMAXPROCS:-$(nproc)} / $1))
  echo $((share < 2 ? 2 : share))
}

# run_step COMMAND... prints the command's duration and output in one piece when it has ended. COMMAND is a program or a
# function that uses only exported variables. After STRIPESEAL_STEP_TIMEOUT its process group is ended, and the status is 124.
run_step() {
  local started_at=$SECONDS status=0 result=passed output_file
  output_file=$(mktemp)
  timeout --verbose --kill-after 30 "${STRIPESEAL_STEP_TIMEOUT:-60m}" bash -euo pipefail -c "$(declare -f)"'; "$@"' step "$@" \
    </dev/null >"$output_file" 2>&1 || status=$?
  ((status == 0)) || result="FAILED with status $status"
  printf '\n== %s: %s in %d s\n%s\n' "$*" "$result" $((SECONDS - started_at)) "$(<"$output_file")"
  rm "$output_file"
  return "$status"
}

# run_steps COMMAND... runs each command in turn, also after one has failed.
run_steps() {
  local status=0 command
  for command in "$@"; do
    run_step "$command" || status=$?
  done
  return "$status"
}

# start_background COMMAND... runs the command beside the others that were started.
start_background() {
  "$@" &
  background_process_ids+=($!)
}

# wait_for_background waits for every started command, and fails if one has failed.
wait_for_background() {
  local status=0 process_id
  for process_id in "${background_process_ids[@]}"; do
    wait "$process_id" || status=$?
  done
  background_process_ids=()
  return "$status"
}
