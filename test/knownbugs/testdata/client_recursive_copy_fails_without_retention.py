"""cp -r over an existing tree fails as unavailable on a healthy cluster if the retention is 0.

Expected: writes succeed while 7 members are reachable.
CONTROL=1 keeps the default retention.
"""

from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    root: Path = cluster.directory.parent
    state: dict[str, str] = {"XDG_STATE_HOME": str(root / "state")}
    alice: Path = root / "alice"
    cluster.require_cli("allocation", "create", "film")
    alice.mkdir()
    for index in range(6000):
        (alice / str(index)).write_text(str(index))
    if not IS_CONTROL:
        cluster.require_cli("allocation", "set", "film", "--retention", "0", "--force")
    cluster.require_cli("put", "-r", alice, "film/source", **state)
    for _ in range(6):
        copy = cluster.run_cli("cp", "-r", "film/source", "film/target")
        check_promise(copy.returncode == 0, f"cp -r: exit code={copy.returncode}: {copy.stderr[:150]!r}")
