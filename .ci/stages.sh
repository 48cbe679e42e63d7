# Runs stages side by side, in the order of their declarations: each as soon as those that it needs have
# passed, and the machine has the cores that it asks for. One that asks for more than there are runs alone.
# A stage is a function. Its output goes to a file, and is printed whole when it ends.

stages=()
declare -A cores needs wanted

# stage NAME CORES [NEEDED...]
stage() { stages+=("$1") && cores[$1]=$2 && needs[$1]=${*:3}; }

step() {
  printf '\n[%4d s] %s\n' $SECONDS "$*"
  "$@"
}

# Wants that stage, and what it needs unless the run is `--alone`.
want() {
  [ -v "needs[$1]" ] || { echo "There is no stage $1. The stages are: ${stages[*]}" >&2 && exit 2; }
  wanted[$1]=1
  $is_alone && return
  local needed
  for needed in ${needs[$1]}; do want "$needed"; done
}

is_ready() {
  local needed
  for needed in ${needs[$1]}; do
    [ ! -v "wanted[$needed]" ] || [ "${outcomes[$needed]:-}" = passed ] || return 1
  done
}

# run_stages FOLDER [--alone] [STAGE...]
run_stages() {
  local folder=$1 is_alone=false free=$(nproc) name pid code failed=() shown=0
  local -A running=() outcomes=() began ended
  shift
  [ "${1:-}" != --alone ] || { is_alone=true && shift; }
  for name in "${@:-${stages[@]}}"; do want "$name"; done
  mkdir -p "$folder"

  while true; do
    for name in "${stages[@]}"; do
      [ ${#running[@]} = 0 ] || [ "${cores[$name]}" -le "$free" ] || continue
      if [ -v "wanted[$name]" ] && [ ! -v "began[$name]" ] && is_ready "$name"; then
        began[$name]=$SECONDS free=$((free - cores[$name]))
        # Not in a condition, where a failing command would not end the stage.
        (
          trap 'times > "$folder/$name.times"' EXIT
          "$name"
        ) > "$folder/$name.log" 2>&1 &
        running[$name]=$!
      fi
    done
    [ ${#running[@]} != 0 ] || break
    sleep 0.5
    # A stage that hangs would otherwise never say where.
    if [ $((SECONDS - shown)) -ge 1200 ]; then
      shown=$SECONDS
      for name in "${!running[@]}"; do
        printf '\n[%4d s] Stage %s still runs:\n' $SECONDS "$name" && tail -n 8 "$folder/$name.log"
      done
    fi
    # Not `wait -n`, which misses a job that ended before it was called.
    for name in "${!running[@]}"; do
      pid=${running[$name]} code=0
      ! kill -0 "$pid" 2> /dev/null || continue
      wait "$pid" || code=$?
      unset "running[$name]"
      ended[$name]=$SECONDS outcomes[$name]=passed free=$((free + cores[$name]))
      [ $code = 0 ] || outcomes[$name]=FAILED
      cat "$folder/$name.log"
      printf '\n[%4d s] Stage %s: %s\n' $SECONDS "$name" "${outcomes[$name]}"
    done
  done

  printf '\n%-18s %-8s %6s %6s  %s\n' stage outcome from to 'CPU: user, system'
  for name in "${stages[@]}"; do
    [ -v "wanted[$name]" ] || continue
    [ "${outcomes[$name]:-}" = passed ] || failed+=("$name")
    if [ -v "began[$name]" ]; then
      printf '%-18s %-8s %4d s %4d s  %s\n' "$name" "${outcomes[$name]}" "${began[$name]}" \
        "${ended[$name]}" "$(tail -n 1 "$folder/$name.times")"
    else
      printf '%-18s not run\n' "$name"
    fi
  done
  [ ${#failed[@]} = 0 ] || { printf '\nFailed: %s\n' "${failed[*]}" && return 1; }
  printf '\n[%4d s] %s passed\n' $SECONDS "${*:-All checks}"
}
