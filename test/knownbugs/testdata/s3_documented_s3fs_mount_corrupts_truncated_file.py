"""A save through the s3fs mount of docs/s3.md must be durable when fsync or close returns.

Requires /dev/fuse, and the s3fs release that docs/s3.md names (1.90, Debian 12's package) on PATH.
Steps: store two objects "0123456789". Through the mount, write "XY" at offset 3 of the first, truncate it there, fsync and close.
Shorten the second to 5 bytes with truncate(2).
Expected: the objects are "012XY" and "01234".
CONTROL=1 saves the same contents by rewriting each file.
"""

import os
import shutil
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until
from lib.processes import enter_mount_namespace

EXPECTED = {"edited": b"012XY", "shortened": b"01234"}

require(shutil.which("s3fs"), "s3fs is not on PATH")
enter_mount_namespace()
with start_cluster() as cluster:
    s3, mount_point = cluster.create_s3_client(), cluster.directory.parent / "mount"
    s3.put("film")
    for name in EXPECTED:
        s3.put(f"film/{name}", b"0123456789")
    mount_point.mkdir()
    process = subprocess.Popen(
        ["s3fs", "film", mount_point, "-f", "-o", f"url=http://{s3.host}", "-o", "use_path_request_style"],
        env={**os.environ, "AWSACCESSKEYID": s3.access_key, "AWSSECRETACCESSKEY": s3.secret_key},
        stdout=subprocess.DEVNULL,
    )
    try:
        wait_until(lambda: os.path.ismount(mount_point), 10, "mount of s3fs")
        if IS_CONTROL:
            for name, content in EXPECTED.items():
                (mount_point / name).write_bytes(content)
        else:
            with open(mount_point / "edited", "r+b") as file:
                file.seek(3)
                file.write(b"XY")
                file.truncate()
                os.fsync(file.fileno())
            os.truncate(mount_point / "shortened", 5)
        subprocess.run(["umount", mount_point], check=True)
        process.wait(10)
    finally:
        process.kill()
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True)
    actual = {name: s3.send("GET", f"film/{name}")[1] for name in EXPECTED}
    check_promise(actual == EXPECTED, f"after successful saves through s3fs, the objects are {actual}, expected {EXPECTED}")
