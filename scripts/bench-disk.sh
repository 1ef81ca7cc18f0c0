#!/usr/bin/env bash
# Prints the rate at which the disk of TMPDIR takes direct writes of random data to 10 new files at once, each synced at its end.
#
# usage: bench-disk.sh
# FILE_MIB is the size of each file.
set -euo pipefail
: "${FILE_MIB:=1024}"

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
head --bytes "${FILE_MIB}M" /dev/urandom >"$directory/source"
sync "$directory/source"

# Buffers in huge pages, as a node has: with pages of 4 KiB, a virtio disk takes less than an upload writes. Needs glibc 2.35.
export GLIBC_TUNABLES=glibc.malloc.hugetlb=1
start=$EPOCHREALTIME
seq 10 | xargs --max-procs 10 -I INDEX dd if="$directory/source" of="$directory/INDEX" bs=16M oflag=direct conv=fsync status=none
awk -v mib=$((10 * FILE_MIB)) -v start="$start" -v end="$EPOCHREALTIME" 'BEGIN { printf "direct-write MiB/s=%d\n", mib / (end - start) }'
