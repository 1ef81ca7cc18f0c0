#!/usr/bin/env bash
# Starts a new local cluster of 10 nodes, runs bench-workloads.sh against it, and deletes it.
#
# usage: bench-ostraka.sh WORKLOAD...
# SERVER is the binary of the cluster, and OSTRAKA that of the load generator. The cluster is created in TMPDIR, which must not be a tmpfs.
# KILLED_COUNT nodes are killed before the first workload.
set -euo pipefail
: "${OSTRAKA:=ostraka}" "${SERVER:=$OSTRAKA}" "${GATEWAY_COUNT:=1}" "${PORT_BASE:=19000}"

directory=$(mktemp -d)
trap '"$SERVER" dev down --dir "$directory" >/dev/null 2>&1; rm -rf "$directory"' EXIT
"$SERVER" dev up --detach --dir "$directory" --gateways "$GATEWAY_COUNT" --port-base "$PORT_BASE" >/dev/null

read_manifest() { jq --raw-output "$1" "$directory/cluster.json"; }
read_manifest "[.processes[] | select(.role == \"node\")][:${KILLED_COUNT:-0}][].pid" | xargs --no-run-if-empty kill -KILL
OSTRAKA=$OSTRAKA S3_ENDPOINTS=$(read_manifest '.s3_endpoints | join(",")') \
  AWS_ACCESS_KEY_ID=$(read_manifest .access_key) AWS_SECRET_ACCESS_KEY=$(read_manifest .secret_key) \
  PAUSED_PID=$(read_manifest '.processes[] | select(.name == "node-3") | .pid') "$(dirname "$0")/bench-workloads.sh" "$@"
