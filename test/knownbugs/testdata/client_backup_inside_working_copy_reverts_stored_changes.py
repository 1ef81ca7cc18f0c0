"""A backup that was made beside its directory (cp -a shot shot.bak) and renamed back reverts Bob's edit and deletes his file.

Expected: a restored backup conflicts, and deletes nothing. CONTROL=1 keeps the backup outside the working copy.
"""

import shutil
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
    backup: Path = (root if IS_CONTROL else alice) / "shot.bak"
    shutil.copytree(alice / "shot", backup)
    cluster.require_cli("put", "-r", alice, "film/project", **state)
    for name in ("scene", "rig"):
        cluster.require_cli("put", "-", f"film/project/shot/{name}", stdin=b"bob")
    cluster.require_cli("get", "-r", "film/project", alice, **state)
    shutil.rmtree(alice / "shot")
    backup.rename(alice / "shot")

    exit_code: int = cluster.run_cli("put", "-r", "--delete", alice, "film/project", **state).returncode
    contents: list[bytes] = [cluster.run_cli("get", f"film/project/shot/{name}", "-").stdout for name in ("scene", "rig")]
    check_promise(contents == [b"bob", b"bob"], f"put -r reverted Bob's changes: {exit_code=}, {contents=}")
