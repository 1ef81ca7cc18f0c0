"""An upload by rclone must not replace a save that overlapped it, and report success. Needs rclone 1.73.

Steps: start an upload of 8 s with rclone. Once it has sent a part of its body, save other content to the same key.
Expected: rclone fails, and the key keeps that save.
CONTROL=1 adds `--retries 1`, so that rclone does not run the whole command again after the 409.
"""

import os
import re
import shutil
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

RCLONE = shutil.which(".tools/s3-clients/bin/rclone") or shutil.which("rclone")
require(RCLONE, "rclone is not installed")
with start_cluster() as cluster:
    s3, source = cluster.create_s3_client(), cluster.directory.parent / "scene"
    s3.put("film")
    source.write_bytes(os.urandom(8 << 20))
    settings = {
        "TYPE": "s3",
        "PROVIDER": "Other",
        "ENDPOINT": f"http://{s3.host}",
        "ACCESS_KEY_ID": s3.access_key,
        "SECRET_ACCESS_KEY": s3.secret_key,
    }
    flags = ["--bwlimit=1M", "--stats=200ms", "--stats-one-line", "--verbose", *(["--retries=1"] if IS_CONTROL else [])]
    with subprocess.Popen(
        [RCLONE, "copyto", *flags, source, "store:film/scene"],
        env={**os.environ, **{f"RCLONE_CONFIG_STORE_{name}": value for name, value in settings.items()}},
        stderr=subprocess.PIPE,
        text=True,
    ) as upload:
        require(any(re.search(r", [2-9]\d%", line) for line in upload.stderr), "rclone reported no progress")
        s3.put("film/scene", b"overlapping save")
        require("OperationAborted" in upload.stderr.read(), "the upload got no conflict")
    check_promise(
        s3.send("GET", "film/scene")[1] == b"overlapping save",
        f"after a 409, rclone replaced the overlapping save, and exited with code {upload.returncode}",
    )
