#!/usr/bin/env bash
# Starts a new cluster of one peer, runs scripts/bench-workloads.sh against it, and deletes it.
#
# usage: [PEER_PREFIX=PREFIX] bench-peer.sh {minio|ceph|seaweedfs|garage} WORKLOAD...
set -euo pipefail
script=$(dirname "$0")/$1.sh
directory=$(mktemp -d)
trap '"$script" stop "$directory"; rm -rf "$directory"' EXIT
"$script" start "$directory" >/dev/null
set -a
# shellcheck disable=SC1091 # The start command writes the file.
source "$directory/env"
"$(dirname "$0")/../../scripts/bench-workloads.sh" "${@:2}"
