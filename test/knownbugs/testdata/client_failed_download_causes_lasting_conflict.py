"""An unedited local file has a new change time, and its download by get -r fails at a limit on the file size.

Expected: the next get -r fetches it. CONTROL=1 keeps the change time.
"""

import subprocess
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

NEW_CONTENT = b"n" * 3_000_000

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    s3_client = cluster.create_s3_client()
    work: Path = cluster.directory.parent / "work"
    state: str = str(work.parent / "state")
    scene: Path = work / "scene"
    s3_client.put("film/scene", b"old")
    cluster.require_cli("get", "-r", "film", work, XDG_STATE_HOME=state)
    time.sleep(3)  # The record trusts only a change time that is older than itself.
    cluster.require_cli("get", "-r", "film", work, XDG_STATE_HOME=state)
    if not IS_CONTROL:
        scene.chmod(scene.stat().st_mode)
    s3_client.put("film/scene", NEW_CONTENT)
    command = ["sh", "-c", 'ulimit -f 1000; exec "$@"', "sh", cluster.binary, "get", "-r", "film", work]
    failed = subprocess.run(command, env=cluster.create_environment(XDG_STATE_HOME=state), capture_output=True)
    require(failed.returncode != 0, "the download succeeded despite the limit")
    result = cluster.run_cli("get", "-r", "film", work, XDG_STATE_HOME=state)
    check_promise(scene.read_bytes() == NEW_CONTENT, f"get -r leaves an unedited file: exit_code={result.returncode}")
