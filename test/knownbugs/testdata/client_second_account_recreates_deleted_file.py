"""Two accounts share a working copy. One fetches a new file, and a colleague then deletes that in the allocation.

Expected: the other account's put -r does not store it again. CONTROL=1 runs that command as the first account.
"""

import os
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    s3_client = cluster.create_s3_client()
    root: Path = cluster.directory.parent
    first_state, second_state = str(root / "state-1"), str(root / "state-2")
    os.environ["XDG_STATE_HOME"] = first_state
    s3_client.put("film/unchanged", b"old")
    for state in (first_state, second_state):
        cluster.require_cli("get", "-r", "film", root / "work", XDG_STATE_HOME=state)
    s3_client.put("film/rejected", b"new")
    cluster.require_cli("get", "-r", "film", root / "work")
    s3_client.delete("film/rejected")
    result = cluster.run_cli("put", "-r", root / "work", "film", XDG_STATE_HOME=first_state if IS_CONTROL else second_state)
    status: int = s3_client.send("GET", "film/rejected")[0]
    check_promise(status == 404, f"put -r stored a deleted file again: {status=}, exit_code={result.returncode}")
