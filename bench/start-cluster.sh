# shellcheck shell=bash
# Starts a new local cluster of three nodes, until the script that sources this file exits. The nodes and the driver each get a quarter of the cores. Needs Linux.
#   SHARDS (12), MEMORY (24g per node), PORT (5544), SCRATCH (a new temporary directory), SERVER (the launcher of the nodes; this checkout's)

repository=$(dirname "$(dirname "${BASH_SOURCE[0]}")")
convoy=$repository/bin/convoy
server=${SERVER:-$convoy}
port=${PORT:-5544}
scratch=$(mktemp -d "${SCRATCH:-${TMPDIR:-/tmp}}/convoy-live.XXXXXX")
mapfile -t cores < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
core_count=$((${#cores[@]} / 4))
((core_count > 0)) || { echo "convoy: this benchmark needs 4 cores, and has ${#cores[@]}" >&2 && exit 2; }

clean_up() {
  "$server" cluster stop --directory "$scratch/cluster" >/dev/null
  rm -rf "$scratch"
}
trap clean_up EXIT

list_cores_of_quarter() { (IFS=, && echo "${cores[*]:$1 * core_count:core_count}"); }

# Calls run_load with each list of arguments between "--". Fails at the end if a call failed.
run_each_load() {
  local argument options=() status=0
  for argument in "$@" --; do
    if [[ $argument == -- ]]; then
      run_load "${options[@]}" || status=$?
      options=()
    else
      options+=("$argument")
    fi
  done
  ((status == 0))
}

"$server" cluster start --directory "$scratch/cluster" --nodes 3 --shards "${SHARDS:-12}" --port "$port" \
  --memory "${MEMORY:-24g}" --cores "$core_count" >/dev/null
mapfile -t node_pids < <("$server" cluster status --directory "$scratch/cluster" --json | grep -oE '"pid": *[0-9]+' | grep -oE '[0-9]+')
for index in "${!node_pids[@]}"; do
  taskset --all-tasks --cpu-list --pid "$(list_cores_of_quarter "$index")" "${node_pids[index]}" >/dev/null
done
