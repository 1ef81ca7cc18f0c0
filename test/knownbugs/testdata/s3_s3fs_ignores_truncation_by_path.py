"""truncate(2) through s3fs must shorten the object. Release 1.97 reports success, and sends no write. Requires /dev/fuse.

Steps: store "0123456789", and shorten it to 5 bytes with truncate(2) through the mount.
Expected: the object is "01234".
CONTROL=1 opens the file, and uses ftruncate(2).
"""

import os
import shutil
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until
from lib.processes import enter_mount_namespace

S3FS = shutil.which(".tools/s3-clients/bin/s3fs")

require(S3FS, "s3fs is missing; run scripts/install-s3-clients.sh")
enter_mount_namespace()
with start_cluster() as cluster:
    s3, mount_point = cluster.create_s3_client(), cluster.directory.parent / "mount"
    s3.put("film")
    s3.put("film/scene", b"0123456789")
    mount_point.mkdir()
    process = subprocess.Popen(
        [S3FS, "film", mount_point, "-f", "-o", f"url=http://{s3.host}", "-o", "use_path_request_style"],
        env={**os.environ, "AWSACCESSKEYID": s3.access_key, "AWSSECRETACCESSKEY": s3.secret_key},
        stdout=subprocess.DEVNULL,
    )
    try:
        wait_until(lambda: os.path.ismount(mount_point), 10, "mount of s3fs")
        if IS_CONTROL:
            with open(mount_point / "scene", "r+b") as file:
                file.truncate(5)
        else:
            os.truncate(mount_point / "scene", 5)
        subprocess.run(["umount", mount_point], check=True)
        process.wait(10)
    finally:
        process.kill()
        subprocess.run(["umount", "--lazy", mount_point], capture_output=True)
    actual = s3.send("GET", "film/scene")[1]
    check_promise(actual == b"01234", f"after a successful truncation to 5 bytes through s3fs, the object is {actual}")
