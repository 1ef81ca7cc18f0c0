#!/usr/bin/env python3
"""After an append through a mount, a file of 100,000 bytes has an ETag that is not its MD5.

CONTROL=1 uses a file of 10,000 bytes.
"""

import hashlib
import os

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, start_mounts

with start_mounts([ALLOCATION]) as (cluster, mount):
    (mount / "cut.edl").write_bytes(os.urandom(10_000 if IS_CONTROL else 100_000))
    mount.run_shell("echo line >> cut.edl")
    _, body, headers = cluster.create_s3_client().send("GET", f"{ALLOCATION}/cut.edl")
    digest = hashlib.md5(body).hexdigest()
    check_promise(headers["ETag"] == f'"{digest}"', f"size={len(body)}, ETag={headers['ETag']}, MD5={digest}")
