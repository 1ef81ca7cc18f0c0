"""A healthy status means that each member has all its fragments. Damage counts only once a read or the scrub has found it.

Steps: store a file, and overwrite 64 bytes of one of its fragments on a running node's disk.
Expected: the status is not healthy.
CONTROL=1 writes the same bytes back.
"""

import os
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import get_status

with start_cluster() as cluster:
    s3, content = cluster.create_s3_client(), os.urandom(4 << 20)
    s3.put("film")
    s3.put("film/scene", content)
    cluster.wait_healthy()
    original = content[1000:1064]
    stores = [Path(cluster.get_process(index)["data_dir"]) / "store" for index in range(10)]
    paths = [path for store in stores for path in store.rglob("*") if path.is_file() and original in path.read_bytes()]
    require(paths, "no store has the first fragment")
    replacement = original if IS_CONTROL else bytes(len(original))
    with paths[0].open("r+b") as file:
        file.seek(file.read().index(original))
        file.write(replacement)
    is_healthy = get_status(cluster).get("health") == "healthy"
    check_promise(replacement == original or not is_healthy, "the status is healthy beside a damaged fragment")
