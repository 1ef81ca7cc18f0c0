#!/usr/bin/env bash
# Runs all tests. It first installs the S3 clients and the browser tools, and Go downloads the modules. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-s3-clients.sh
scripts/install-browser-tools.sh
exec go test "$@" ./...
