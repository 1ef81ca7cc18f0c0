#!/usr/bin/env bash
# Runs the static checks. The linters that are missing are installed into .tools.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=scripts/report-failure.sh
source scripts/report-failure.sh

# A link out of the repository works only on the machine that committed it.
while IFS= read -r -d '' path; do
	if [[ -L $path && ($(readlink "$path") == /* || $(realpath --quiet --canonicalize-existing "$path" || true) != "$(pwd -P)"/*) ]]; then
		echo "the tracked link $path has the target $(readlink "$path"), which is not a relative path to a file of the repository" >&2
		exit 1
	fi
done < <(git ls-files -z)

golangci_lint_version=2.12.2
golangci_lint_prefix=$PWD/.tools/golangci-lint-$golangci_lint_version
if [[ ! -x $golangci_lint_prefix/bin/golangci-lint ]]; then
	# Compiling it takes several minutes of CPU time.
	if command -v micromamba >/dev/null; then
		micromamba create --quiet --yes --prefix "$golangci_lint_prefix" --override-channels --channel conda-forge "golangci-lint=$golangci_lint_version"
	else
		GOBIN=$golangci_lint_prefix/bin go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$golangci_lint_version"
	fi
fi

PATH=$PATH:$PWD/.tools/shellcheck/bin
if ! command -v shellcheck >/dev/null; then
	if ! command -v micromamba >/dev/null; then
		echo "shellcheck is not installed: install it with your package manager, or install micromamba" >&2
		exit 1
	fi
	micromamba create --quiet --yes --prefix "$PWD/.tools/shellcheck" --channel conda-forge shellcheck
fi

git ls-files -z '*.sh' .ci/run | xargs -0 shellcheck
scripts/install-s3-clients.sh
PATH=$PWD/.tools/s3-clients/bin:$PATH
ruff check --quiet
ruff format --quiet --check
scripts/install-browser-tools.sh
npm run --silent lint
go vet ./...
GOOS=darwin GOARCH=arm64 go build ./client
GOOS=windows GOARCH=amd64 go build ./client
# A shared cache returns findings with the paths of other clones. If those are deleted, their nolint comments are ignored.
GOLANGCI_LINT_CACHE=$PWD/.tools/golangci-lint-cache "$golangci_lint_prefix/bin/golangci-lint" run --allow-parallel-runners ./...
