#!/usr/bin/env bash
# Installs what test/browser, test/s3clients and the JavaScript linters need: the npm packages, into node_modules, and Chromium.
# Chromium is a system package, so it is installed only in CI, which sets OSTRAKA_REQUIRE_BROWSER and runs as root.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=scripts/report-failure.sh
source scripts/report-failure.sh

if ! command -v npm >/dev/null; then
	echo "npm is missing, so the dashboard cannot be linted or tested in a browser: install Node.js 20 or later" >&2
elif ! cmp --silent package-lock.json node_modules/installed-lock.json; then
	npm ci --ignore-scripts --no-audit --no-fund --loglevel=error
	cp package-lock.json node_modules/installed-lock.json
fi

if command -v "${CHROMIUM:-chromium}" >/dev/null; then
	exit 0
elif [[ -n ${OSTRAKA_REQUIRE_BROWSER:-} ]]; then
	apt-get update -qq
	DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends chromium fonts-dejavu-core >/dev/null
else
	echo "chromium is missing, so the dashboard's browser test is skipped: install it, or set CHROMIUM to the path of Chrome" >&2
fi
