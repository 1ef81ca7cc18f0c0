"""An exact undo must count as an edit, also after a `put -r` that could not write its record.

Steps, in a private mount namespace:
1. Store a working copy. Edit a file, and run `put -r` while XDG_STATE_HOME is read-only (writable with CONTROL=1).
2. Make XDG_STATE_HOME writable. Write the file's original content again, and run `put -r` and `get -r`.

Expected: the local file keeps the original content.
"""

import subprocess

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.processes import enter_mount_namespace

enter_mount_namespace()
with start_cluster() as cluster:
    state_directory, working_copy = cluster.directory.parent / "state", cluster.directory.parent / "work"
    environment, scene_path = {"XDG_STATE_HOME": str(state_directory)}, working_copy / "scene.txt"
    state_directory.mkdir()
    working_copy.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", state_directory], check=True)
    try:
        cluster.require_cli("allocation", "create", "film")
        scene_path.write_text("original")
        cluster.require_cli("put", "-r", working_copy, "film/project", **environment)
        scene_path.write_text("edited")
        subprocess.run(["mount", "-o", "remount,rw" if IS_CONTROL else "remount,ro", state_directory], check=True)
        cluster.require_cli("put", "-r", working_copy, "film/project", **environment)
        subprocess.run(["mount", "-o", "remount,rw", state_directory], check=True)

        scene_path.write_text("original")
        upload = cluster.run_cli("put", "-r", working_copy, "film/project", **environment)
        download = cluster.run_cli("get", "-r", "film/project", working_copy, **environment)
        check_promise(
            scene_path.read_text() == "original",
            f"put -r (exit code={upload.returncode}) skipped the undo, and get -r (exit code={download.returncode}) overwrote it",
        )
    finally:
        subprocess.run(["umount", "--lazy", state_directory])
