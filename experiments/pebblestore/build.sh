#!/usr/bin/env bash
# Builds an ostraka binary whose nodes store everything in plain Pebble. Run it in the root of a checkout of commit 9d44eb3:
# later nodes need space reservations and two devices, which this store lacks.
#
# usage: build.sh OUTPUT [BUILD_FLAG...]
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
sed 's|"\(.*\)/internal/node/storage"|storage "\1/experiments/pebblestore"|' internal/node/server/disk.go >"$directory/disk.go"
echo "{\"Replace\": {\"internal/node/server/disk.go\": \"$directory/disk.go\"}}" >"$directory/overlay.json"
go build -overlay "$directory/overlay.json" -o "$1" "${@:2}" ./cmd/ostraka
