"""A backup is restored with its times, and one file in it is saved. put -r --delete replaces Bob's edit and deletes his file.

Expected: both are conflicts. CONTROL=1 omits the save.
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
    for name in ("scene", "camera", "notes"):
        write_file(alice / "shot" / name, "first")
    cluster.require_cli("put", "-r", alice, "film/project", **state)
    shutil.copytree(alice / "shot", root / "backup")
    for name in ("scene", "rig"):
        cluster.require_cli("put", "-", f"film/project/shot/{name}", stdin=b"bob")
    cluster.require_cli("get", "-r", "film/project", alice, **state)
    shutil.rmtree(alice / "shot")
    shutil.copytree(root / "backup", alice / "shot")
    if not IS_CONTROL:
        write_file(alice / "shot/scene", "first, edited")

    exit_code: int = cluster.run_cli("put", "-r", "--delete", alice, "film/project", **state).returncode
    contents: list[bytes] = [cluster.run_cli("get", f"film/project/shot/{name}", "-").stdout for name in ("scene", "rig")]
    check_promise(contents == [b"bob", b"bob"], f"put -r destroyed Bob's changes: {exit_code=}, {contents=}")
