#!/usr/bin/env bash
# Runs all tests. It first installs the S3 clients and the browser tools, and Go downloads the modules. Arguments go to `go test`.
# With -race, it runs the tests of concurrent code. OSTRAKA_TEST_SET selects another set of docs/development.md.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-s3-clients.sh
scripts/install-browser-tools.sh
# Unlike `go run`, the built runner receives the signals that are sent to this process.
go build -o .tools/test-runner ./test/runner
exec .tools/test-runner "${OSTRAKA_TEST_SET:-all}" "$@"
