#!/usr/bin/env bash
# Times real programs on the local disk, on pinned views and under `ostraka run`, with a new cluster of 10 nodes.
#
# usage: bench-farm.sh [BINARY]
# BINARY defaults to bin/ostraka. One without `run` is timed on its mounts only. It needs Python with pip, Git and curl.
# JOB_COUNT jobs then publish to one allocation at once. The cluster is created in TMPDIR, which must not be a tmpfs.
set -euo pipefail
: "${JOB_COUNT:=200}" "${PORT_BASE:=19000}"
ostraka=$(realpath "${1:-bin/ostraka}")
python=$(python3 -c 'import sys; print(sys.executable)')
directory=$(mktemp -d)
cd "$directory"

stop_cluster() {
  fusermount3 -uzq view || true
  "$ostraka" dev down --dir cluster >/dev/null 2>&1
  rm -rf --one-file-system "$directory"
}

prepare_sources() {
  mkdir -p repository local/python local/packages/{1..20}/lib view work
  cp -r "$("$python" -c 'import pip; print(pip.__path__[0])')" repository
  find repository -name __pycache__ -prune -exec rm -r {} +
  git -C repository init -q && git -C repository add .
  git -C repository -c user.name=a -c user.email=a@example.com commit -qm pip && git -C repository gc -q
  cp -r repository/pip local/python
  "$python" -m compileall -q --invalidation-mode unchecked-hash local/python
  tar cf pip.tar -C local/python pip
}

print_time() { # NAME COMMAND...
  local started_at=${EPOCHREALTIME/./}
  "${@:2}" >/dev/null
  printf '%s=%d ' "$1" $(((${EPOCHREALTIME/./} - started_at) / 1000))
}

time_starts() { # NAME ROOT
  local state search_path
  search_path=$(printf "$directory/$2/packages/%s/lib:" {1..20})
  printf '%s, ms: ' "$1"
  for state in cold warm warm; do
    print_time "import_$state" env PYTHONPATH="$search_path$directory/$2/python" "$python" -S -B -c 'import pip._internal.commands.install'
    print_time "search_$state" env LD_LIBRARY_PATH="${search_path%:}" /usr/bin/curl --version
  done
  echo
}

time_mount() { # NAME ROOT FLAG...
  "$ostraka" mount farm view --detach --log-level warn --cache-dir cache "${@:3}"
  time_starts "$1" "$2"
  fusermount3 -u view
}

run_job() { "$ostraka" run farm work --cache-dir cache -- "$@" 2>>jobs.log; }

publish_at_once() {
  local index process_ids=()
  for ((index = 0; index < JOB_COUNT; index++)); do
    run_job sh -ec "mkdir -p work/take/beauty; head -c 1M /dev/urandom > work/take/beauty/$index; echo done > work/take/$index.log" &
    process_ids+=($!)
  done
  for index in "${process_ids[@]}"; do wait "$index" || { tail -n 3 jobs.log >&2 && return 1; }; done
  (($("$ostraka" ls -r farm/take/ | grep -c '[0-9]') >= 2 * JOB_COUNT))
}

trap stop_cluster EXIT
prepare_sources
"$ostraka" dev up --detach --dir cluster --port-base "$PORT_BASE" >/dev/null
export OSTRAKA_CONFIG=$directory/cluster/credentials/client.toml
{ "$ostraka" allocation create farm && "$ostraka" put -r --no-record local farm && "$ostraka" snapshot create farm inputs; } >/dev/null
time_starts local local
time_mount .snapshots view/.snapshots/inputs --cache-size 0
time_mount at-snapshot view --at-snapshot inputs
time_mount restarted view --at-snapshot inputs
[[ $("$ostraka" --help) == *$'\n  run '* ]] || exit 0

printf 'local, ms: '
print_time tar tar xf pip.tar -C local
print_time clone git clone -q --no-local repository local/clone
printf '\nrun, ms: '
print_time empty run_job true
print_time import run_job env PYTHONPATH="$directory/work/python" "$python" -S -B -c 'import pip._internal.commands.install'
print_time tar run_job tar xf pip.tar -C work
print_time clone run_job git clone -q --no-local repository work/clone
print_time "${JOB_COUNT}_jobs" publish_at_once
echo
