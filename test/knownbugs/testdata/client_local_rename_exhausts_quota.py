"""A working copy uses 60% of its quota. The user renames its directory, which adds no bytes, and runs put -r --delete twice.

Expected: the rename is stored. CONTROL=1 adds --atomic.
"""

import os
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("allocation", "set", "film", "--quota", "1MB")
    work: Path = cluster.directory.parent / "work"
    os.environ["XDG_STATE_HOME"] = str(work.parent / "state")
    (work / "draft").mkdir(parents=True)
    for index in range(6):
        (work / "draft" / str(index)).write_bytes(os.urandom(100_000))
    cluster.require_cli("put", "-r", work, "film")
    (work / "draft").rename(work / "final")
    flags: list[str] = ["--atomic"] if IS_CONTROL else []
    exit_codes: list[int] = [cluster.run_cli("put", "-r", "--delete", *flags, work, "film").returncode for _ in range(2)]
    status: int = cluster.create_s3_client().send("PUT", "film/colleague", b"save")[0]
    check_promise(exit_codes[-1] == 0, f"the rename exceeds the quota: {exit_codes=}; a colleague's 4-byte save then has {status=}")
