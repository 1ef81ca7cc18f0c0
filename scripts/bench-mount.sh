#!/usr/bin/env bash
# Starts a new cluster of 10 nodes on loopback, mounts it, runs test/mountbenchmark on the mounts, and deletes the cluster.
#
# usage: bench-mount.sh [BENCHMARK_FLAG...]
# BINARY_DIRECTORY has ostraka and mountbenchmark. The cluster is created in TMPDIR, which must not be a tmpfs.
# SKIP_MD5=1 gives the mounts --skip-md5.
# FAULT=pause pauses one node during studio-open or playback. FAULT=three also kills one, and restarts one with an empty disk.
set -euo pipefail
: "${BINARY_DIRECTORY:=bin}" "${MOUNT_COUNT:=2}" "${FAULT:=none}"
ostraka=$(realpath "$BINARY_DIRECTORY/ostraka")
directory=$(mktemp -d)
mapfile -t mounts < <(seq -f "$directory/mount-%g" 0 $((MOUNT_COUNT - 1)))
fault_command=

get_node_pid() { # INDEX
  jq ".processes[] | select(.name == \"node-$1\") | .pid" "$directory/cluster.json"
}

stop_ostraka() {
  local mount
  for mount in "${mounts[@]}"; do fusermount3 -uzq "$mount" || true; done
  kill -CONT "$(get_node_pid 3)" || true
  "$ostraka" dev down --dir "$directory" >/dev/null 2>&1
}

start_ostraka() {
  local mount
  "$ostraka" dev up --detach --dir "$directory" --port-base "${PORT_BASE:-19000}" >/dev/null
  export OSTRAKA_CONFIG=$directory/credentials/client.toml
  "$ostraka" allocation create benchmark >/dev/null
  for mount in "${mounts[@]}"; do
    mkdir "$mount"
    "$ostraka" mount benchmark "$mount" --detach --cache-dir "$mount-cache" ${SKIP_MD5:+--skip-md5}
  done
  [[ $FAULT == none ]] || fault_command="kill -STOP $(get_node_pid 3)"
  [[ $FAULT != three ]] || fault_command+="; kill -KILL $(get_node_pid 1) $(get_node_pid 2); sleep 0.2
    mv '$directory/data/node-2' '$directory/lost-disk'; '$ostraka' dev start node-2 --dir '$directory'"
}

trap 'stop_ostraka; rm -rf --one-file-system "$directory"' EXIT
start_ostraka
"$BINARY_DIRECTORY/mountbenchmark" -fault-command "$fault_command" "$@" "${mounts[@]}"
