"""Two users with their own records share one directory. An undo of the other's upload is skipped, and then overwritten.

Expected: the undo is stored, or is a conflict. CONTROL=1 gives both users the same record.
"""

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
    bob_state: dict[str, str] = state if IS_CONTROL else {"XDG_STATE_HOME": str(root / "bob-state")}
    write_file(alice / "scene", "first")
    cluster.require_cli("put", "-r", alice, "film/project", **state)
    cluster.require_cli("get", "-r", "film/project", alice, **bob_state)
    write_file(alice / "scene", "mistake")
    cluster.require_cli("put", "-r", alice, "film/project", **bob_state)
    write_file(alice / "scene", "first")

    exit_codes: list[int] = [
        cluster.run_cli("put", "-r", alice, "film/project", **state).returncode,
        cluster.run_cli("get", "-r", "film/project", alice, **state).returncode,
    ]
    content: str = (alice / "scene").read_text()
    check_promise(content == "first", f"the undo was overwritten: {content=}, {exit_codes=}")
