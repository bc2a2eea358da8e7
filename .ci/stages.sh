#!/usr/bin/env bash
# The scheduler of .ci/run, which sources this file. The phases are setup, build and real-time.

readonly log_directory=${VUORA_CI_LOG_DIRECTORY:-$PWD/build-ci}
# The closing lines of ctest, pytest, Node.js's test runner, the audit and scripts/lint, and pytest's failures and skips.
readonly summary_pattern='^([0-9]+% tests passed|=+ .* in [0-9.]+s|(FAILED|ERROR|SKIPPED) |(#|ℹ) (tests|pass|fail) |(audit|lint): )'

stage_names=()
declare -A stage_phases stage_commands stage_core_counts stage_cores stage_results running_stages
mapfile -t free_cores < <(awk '$1 == "Cpus_allowed_list:" { print $2 }' /proc/self/status | tr , '\n' |
  awk -F - '{ for (core = $1; core <= $NF; core++) print core }')
readonly core_count=${#free_cores[@]}

# Arguments: PHASE CORE_COUNT NAME COMMAND... A stage with a CORE_COUNT of 0 shares all cores.
add_stage() {
  stage_names+=("$3")
  stage_phases[$3]=$1
  stage_core_counts[$3]=$(($2 < core_count ? $2 : core_count))
  stage_commands[$3]=$(printf '%q ' "${@:4}")
}

add_setup_stage() { add_stage setup 0 "$@"; }

add_build_stage() { add_stage build 0 "$@"; }

add_real_time_stage() {
  local share=$((core_count * $3 / 100))
  add_stage real-time "$((share > $2 ? share : $2))" "$1" "${@:4}"
}

start_stage() {
  local name=$1 count=${stage_core_counts[$1]}
  stage_cores[$name]=$(IFS=,; echo "${free_cores[*]:0:count}")
  free_cores=("${free_cores[@]:count}")
  echo "ci: $name starts at $SECONDS s${stage_cores[$name]:+ on cores ${stage_cores[$name]}}: ${stage_commands[$name]}"
  (
    ((count == 0)) || taskset --pid --cpu-list "${stage_cores[$name]}" "$BASHPID" >/dev/null
    TIMEFORMAT="$SECONDS %0R %0U %0S"
    # `time` prints nothing if errexit ends its shell, so only the inner shell has that option.
    set +e
    time { (set -e; eval "${stage_commands[$name]}") >"$log_directory/$name.log" 2>&1; }
  ) </dev/null 2>"$log_directory/$name.time" &
  running_stages[$!]=$name
}

wait_for_stage() {
  local process_id name result=passed
  wait -n -p process_id "${!running_stages[@]}" || result=FAILED
  name=${running_stages[$process_id]}
  unset "running_stages[$process_id]"
  stage_results[$name]=$result
  mapfile -t free_cores < <(xargs --no-run-if-empty --max-args 1 <<<"${free_cores[*]} ${stage_cores[$name]//,/ }" | sort -n)
  echo "ci: $name $result at $SECONDS s"
}

# Runs the stages of phase $1 among the other arguments. Each starts as soon as enough cores are free.
run_phase() {
  local phase=$1 name pending_names=("${@:2}") blocked_names
  while true; do
    blocked_names=()
    for name in "${pending_names[@]}"; do
      [[ ${stage_phases[$name]} == "$phase" ]] || continue
      if ((stage_core_counts[$name] <= ${#free_cores[@]})); then start_stage "$name"; else blocked_names+=("$name"); fi
    done
    pending_names=("${blocked_names[@]}")
    ((${#running_stages[@]} > 0)) || return 0
    wait_for_stage
  done
}

# All builds together run one compiler or linter for each core.
run_build_phase() {
  local -x VUORA_JOB_FIFO=$log_directory/jobs VUORA_JOB_LAUNCHER=$PWD/.ci/run-job
  local -x CCACHE_PREFIX=$VUORA_JOB_LAUNCHER
  local fifo
  rm -f "$VUORA_JOB_FIFO"
  mkfifo "$VUORA_JOB_FIFO"
  exec {fifo}<>"$VUORA_JOB_FIFO"
  printf '%*s' "${CMAKE_BUILD_PARALLEL_LEVEL:-$core_count}" '' >&"$fifo"
  run_phase build "$@"
  exec {fifo}>&-
}

print_report() {
  local name names=() start_s wall_s user_s system_s
  for name in "${stage_names[@]}"; do
    [[ ! -v stage_results[$name] ]] || names+=("$name")
  done
  for name in "${names[@]}"; do
    [[ ${stage_results[$name]} != passed ]] || continue
    printf '\n=== The log of %s, without the progress of builds\n' "$name"
    sed -E '/^\[[0-9]+\/[0-9]+\] /d' "$log_directory/$name.log"
  done
  printf '\n=== The summary of each stage\n'
  for name in "${names[@]}"; do
    if grep --quiet --text -E "$summary_pattern" "$log_directory/$name.log"; then
      echo "--- $name"
      grep --text -E "$summary_pattern" "$log_directory/$name.log"
    fi
  done
  local row_format='%-16s %-8s %6s %8s %7s %7s\n'
  # shellcheck disable=SC2059  # The format is a constant.
  {
    printf "\n$row_format" stage result cores start_s wall_s cpu_s
    for name in "${names[@]}"; do
      read -r start_s wall_s user_s system_s < <(tail --lines 1 "$log_directory/$name.time"; echo 0 0 0 0)
      printf "$row_format" "$name" "${stage_results[$name]}" "${stage_core_counts[$name]/#0/all}" "$start_s" "$wall_s" \
        "$((user_s + system_s))"
    done
  }
}

stop_stages() {
  local process_id
  for process_id in "${!running_stages[@]}"; do
    disown "$process_id"
    kill -- "-$process_id" || true
    stage_results[${running_stages[$process_id]}]=STOPPED
  done
  print_report
  exit 1
}

run_stages() {
  local name
  for name in "$@"; do
    [[ -v stage_phases[$name] ]] || { echo "ci: '$name' is not one of the stages: ${stage_names[*]}" >&2; exit 2; }
  done
  (($# > 0)) || set -- "${stage_names[@]}"
  mkdir -p "$log_directory"
  # With job control, each stage is a process group, and does not inherit an ignored SIGINT, which tests send.
  set -m
  trap stop_stages INT TERM HUP
  run_phase setup "${stage_names[@]}"
  if [[ ${stage_results[*]} != *FAILED* ]]; then
    run_build_phase "$@"
    run_phase real-time "$@"
  fi
  print_report
  if [[ ${stage_results[*]} == *FAILED* ]]; then
    echo "ci: FAILED after $SECONDS s on $core_count cores"
    exit 1
  fi
  echo "ci: passed in $SECONDS s on $core_count cores"
}
