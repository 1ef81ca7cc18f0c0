#!/usr/bin/env bash
# Runs all tests. It first installs the S3 clients, and Go downloads the modules. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-s3-clients.sh
exec go test "$@" ./...
