"""A backup that is moved back, followed by a chmod -R that changes no mode, reverts Bob's edit and deletes his file.

Expected: a restored backup conflicts, and deletes nothing. CONTROL=1 omits the chmod.
"""

import shutil
import subprocess
import time
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster


def write_file(path: Path, content: str) -> None:
    time.sleep(0.02)  # Exceed the resolution of the filesystem's timestamps.
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content)


with start_cluster() as cluster:
    root: Path = cluster.directory.parent
    state: dict[str, str] = {"XDG_STATE_HOME": str(root / "state")}
    alice: Path = root / "alice"
    cluster.require_cli("allocation", "create", "film")
    write_file(alice / "shot/scene", "first")
    cluster.require_cli("put", "-r", alice, "film/project", **state)
    shutil.copytree(alice / "shot", root / "backup")
    for name in ("scene", "rig"):
        cluster.require_cli("put", "-", f"film/project/shot/{name}", stdin=b"bob")
    cluster.require_cli("get", "-r", "film/project", alice, **state)
    shutil.rmtree(alice / "shot")
    (root / "backup").rename(alice / "shot")
    if not IS_CONTROL:
        subprocess.run(["chmod", "-R", "u+w", alice / "shot"], check=True)

    exit_code: int = cluster.run_cli("put", "-r", "--delete", alice, "film/project", **state).returncode
    contents: list[bytes] = [cluster.run_cli("get", f"film/project/shot/{name}", "-").stdout for name in ("scene", "rig")]
    check_promise(contents == [b"bob", b"bob"], f"put -r reverted Bob's changes: {exit_code=}, {contents=}")
