"""A command on one part of a moved-back backup lets the next put -r --delete remove Bob's newer file.

Expected: --delete keeps the files that a restored backup lacks. CONTROL=1 omits the command on the part.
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
    write_file(alice / "notes", "first")
    write_file(alice / "shot/comp/script", "first")
    cluster.require_cli("put", "-r", alice, "film/project", **state)
    shutil.copytree(alice / "shot", root / "backup")
    cluster.require_cli("put", "-", "film/project/shot/light/rig", stdin=b"bob")
    cluster.require_cli("get", "-r", "film/project", alice, **state)
    shutil.rmtree(alice / "shot")
    (root / "backup").rename(alice / "shot")
    if not IS_CONTROL:
        cluster.require_cli("put", "-r", alice / "shot/comp", "film/project/shot/comp", **state)

    exit_code: int = cluster.run_cli("put", "-r", "--delete", alice, "film/project", **state).returncode
    check_promise(cluster.run_cli("stat", "film/project/shot/light/rig").returncode == 0, f"put -r deleted Bob's file: {exit_code=}")
