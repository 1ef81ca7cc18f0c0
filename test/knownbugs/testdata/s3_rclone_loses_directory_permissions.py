"""rclone with the documented flags drops the directory permissions of a tree from `put -r`. Needs rclone 1.73.

1. `put -r` stores a tree with an empty directory, and one of mode 0700.
2. Fetch it with `rclone copy --links --metadata --create-empty-src-dirs`.

Expected: the same tree.
CONTROL=1 fetches it with `get -r`.
"""

import os
import shutil
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

RCLONE = shutil.which(".tools/s3-clients/bin/rclone") or shutil.which("rclone")
require(RCLONE, "rclone is not installed")
os.umask(0o022)
with start_cluster() as cluster:
    root, manifest = cluster.directory.parent, cluster.read_manifest()
    (root / "project" / "renders").mkdir(parents=True)
    (root / "project" / "contracts").mkdir(mode=0o700)
    (root / "project" / "contracts" / "fees.txt").write_bytes(b"private")
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-r", root / "project", "film/project", XDG_STATE_HOME=str(root / "state"))
    (root / "rclone.conf").write_text(
        f"[store]\ntype = s3\nprovider = Other\nendpoint = {manifest['s3_endpoints'][0]}\n"
        f"access_key_id = {manifest['access_key']}\nsecret_access_key = {manifest['secret_key']}\n"
    )
    if IS_CONTROL:
        cluster.require_cli("get", "-r", "film/project", root / "copy", XDG_STATE_HOME=str(root / "state"))
    else:
        result = subprocess.run(
            [
                RCLONE,
                "copy",
                "--config",
                root / "rclone.conf",
                "--links",
                "--metadata",
                "--create-empty-src-dirs",
                "store:film/project",
                root / "copy",
            ],
            env={**os.environ, "AWS_EC2_METADATA_DISABLED": "true"},
        )
        require(result.returncode == 0, f"rclone: exit code={result.returncode}")
    mode: int = (root / "copy" / "contracts").stat().st_mode & 0o777
    has_empty_directory: bool = (root / "copy" / "renders").is_dir()
    check_promise(mode == 0o700 and has_empty_directory, f"mode={mode:o}, expected 700; has_empty_directory={has_empty_directory}")
