#!/usr/bin/env bash
# Runs all tests. Go downloads the modules that they need. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

exec go test "$@" ./...
