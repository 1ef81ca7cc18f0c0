"""A mount's memory grows with the number of concurrent saves, far beyond its documented 128 MiB and 256 MiB.

1. FILE_COUNT threads each write a file of 2 MiB, and close them at the same time.
2. The script reads the mount's peak resident memory. GOMEMLIMIT=512MiB excludes garbage that only awaits its collection.

Expected (MT14): 128 MiB of cached blocks and 256 MiB of unsaved content. The check allows twice their sum.
CONTROL=1 closes the files one after another.
"""

import concurrent.futures
import os

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.stress_helpers import read_status_mebibytes, start_mount

FILE_COUNT, FILE_SIZE = 500, 2 << 20

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    os.environ["GOMEMLIMIT"] = "512MiB"
    with start_mount(cluster, "film", "mount") as (mount_point, mount):
        content = os.urandom(FILE_SIZE)
        files = [open(mount_point / f"{index:04}.exr", "wb", buffering=0) for index in range(FILE_COUNT)]  # noqa: SIM115
        for file in files:
            file.write(content)
        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else FILE_COUNT) as executor:
            list(executor.map(lambda file: file.close(), files, timeout=200))
        peak_mebibytes = read_status_mebibytes(mount.pid, "VmHWM")
    summary = f"the mount used {peak_mebibytes} MiB for {FILE_COUNT} saves of {FILE_SIZE >> 20} MiB"
    print(summary)
    check_promise(peak_mebibytes <= 768, summary)
