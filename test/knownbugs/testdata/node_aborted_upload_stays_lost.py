"""The status must not name a lost part after its upload is aborted.

Steps:
1. Store film/file, copy it to a part of a multipart upload, and delete film/file (after step 2 with CONTROL=1).
2. Damage its 6 data fragments, and run `scrub --wait`. The status names the part as lost.
3. Abort the upload, and run `scrub --wait` again.

Expected: the status becomes healthy, and names only the earlier version.
"""

import os
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

MARKER = b"FRAGMENT-MARKER-"


def damage_fragments(data_directory: Path) -> int:
    """Overwrite 6 bytes in each data fragment, and return their count."""
    damaged_count = 0
    for path in (data_directory / "store/segments").iterdir():
        data, offset = path.read_bytes(), 0
        with path.open("r+b") as file:
            while (offset := data.find(MARKER, offset + 1)) > 0:
                os.pwrite(file.fileno(), b"damage", offset + 100)
                damaged_count += 1
            os.fsync(file.fileno())
    return damaged_count


with start_cluster() as cluster:

    def list_lost_files() -> list[str]:
        cluster.run_cli("scrub", "--wait")
        lines = cluster.run_cli("status").stdout.decode().splitlines()
        return [" ".join(line.split()).split(", because")[0] for line in lines if "film/" in line]

    s3 = cluster.create_s3_client()
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-", "film/file", stdin=b"".join(MARKER + os.urandom(984) for _ in range(6)))
    upload_id = s3.create_upload("film/upload")
    status = s3.send("PUT", "film/upload", query={"partNumber": 1, "uploadId": upload_id}, headers={"x-amz-copy-source": "/film/file"})[0]
    require(status == 200, f"UploadPartCopy: status={status}")
    if not IS_CONTROL:
        cluster.require_cli("rm", "film/file")
    cluster.wait_converged("film")
    # The nodes checkpoint their logs meanwhile, so that they serve the fragments from their files.
    time.sleep(8)
    damaged_count = sum(damage_fragments(Path(cluster.get_process(index)["data_dir"])) for index in range(10))
    require(damaged_count >= 6, f"damaged_count={damaged_count}")
    require(any("upload part" in line for line in list_lost_files()), "the status names no lost part")
    if IS_CONTROL:
        cluster.require_cli("rm", "film/file")
        print(f"after the deletion: {list_lost_files()}")
    status = s3.send("DELETE", "film/upload", query={"uploadId": upload_id})[0]
    require(status == 204, f"AbortMultipartUpload: status={status}")
    print(f"after the abort: {list_lost_files()}")
    result = cluster.run_cli("status", "--wait-healthy", "--timeout", "30s")
    lost_files = list_lost_files()
    check_promise(not any("upload part" in line for line in lost_files), f"the status names the part of an aborted upload: {lost_files}")
    check_promise(result.returncode == 0, "not healthy 30 s after the abort")
