#!/usr/bin/env bash
# Installs the S3 clients of test/s3clients, and the linter of its Python code, into .tools/s3-clients.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=scripts/report-failure.sh
source scripts/report-failure.sh

prefix=$PWD/.tools/s3-clients
packages=(awscli boto3 pyarrow-core rclone restic s3fs-fuse s5cmd ruff)
if [[ -f $prefix/installed-packages && $(<"$prefix/installed-packages") == "${packages[*]}" ]]; then
	exit 0
fi
for installer in micromamba mamba conda; do
	if command -v "$installer" >/dev/null; then
		mkdir -p .tools
		rm -rf "$prefix"
		"$installer" create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "${packages[@]}"
		echo "${packages[*]}" >"$prefix/installed-packages"
		exit 0
	fi
done
echo "micromamba, mamba and conda are missing, so these are used only if they are on PATH: ${packages[*]}" >&2
