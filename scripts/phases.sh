# Sourced by scripts/run-tests and .ci/run, in the checkout's root. A phase is a named command with
# its own log. On a large machine, phases run concurrently on disjoint cores, so that the load of
# one cannot cause timeouts in another. Otherwise they run sequentially, each on all cores.

log_directory=target/phases
mapfile -t cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' |
  awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
memory_gib=$(awk '/^MemTotal/ { print int($2 / 1048576) }' /proc/meminfo)
phase_names=()

# Returns whether this process may use at least $1 cores, with 3 GiB of memory for each.
has_cores() { ((${#cores[@]} >= $1 && memory_gib >= 3 * $1)); }

# Arguments: name, index of the first core, core count, command. Records the exit code and duration.
run_phase() {
  local name=$1 core_list start_seconds=$SECONDS exit_code=0
  core_list=$(IFS=, && echo "${cores[*]:$2:$3}")
  echo "Phase $name starts on cores $core_list"
  taskset --cpu-list "$core_list" "${@:4}" </dev/null 2>&1 | tee "$log_directory/$name.log" || exit_code=$?
  echo "$exit_code $((SECONDS - start_seconds))" >"$log_directory/$name.result"
}

# Names the phases that report_phases requires, and deletes their earlier results.
declare_phases() {
  phase_names=("$@")
  mkdir -p "$log_directory"
  for name in "$@"; do
    rm -f "$log_directory/$name".{log,result}
  done
}

# Runs a command in the background. Bash would make it and its descendants ignore SIGINT and SIGQUIT.
run_in_background() {
  (trap - INT QUIT && "$@") &
}

# Prints the end of each failed phase's log and its failed tests, then all results. Fails unless
# every phase has passed.
report_phases() {
  local name exit_code seconds verdict summary='' failure_count=0
  wait
  for name in "${phase_names[@]}"; do
    read -r exit_code seconds <"$log_directory/$name.result" || exit_code=unknown seconds=0
    verdict=passed
    if [[ $exit_code != 0 ]]; then
      verdict="FAILED with exit code $exit_code; see $log_directory/$name.log"
      failure_count=$((failure_count + 1))
      echo "===== Phase $name failed. Its log ends with:"
      tail --lines 80 "$log_directory/$name.log" | cut --characters -400 || true
      grep --text --extended-regexp '^\[ERROR\] io\..* <<< (FAILURE|ERROR)!' "$log_directory/$name.log" | sort --unique || true
    fi
    summary+=$(printf 'Phase %-14s %5d s  %s' "$name" "$seconds" "$verdict")$'\n'
  done
  printf '\n%s' "$summary"
  ((failure_count == 0))
}
