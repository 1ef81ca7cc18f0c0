"""A subdirectory of a working copy that is restored by copying must not revert later stored changes.

Steps:
1. Store a working copy with `put -r`, and copy its subdirectory `shots` to a backup, with the modification times.
2. Change shots/scene.txt and add shots/sound.wav in the allocation. Fetch both with `get -r`.
3. Delete `shots`, and copy the backup to its path, without the times. CONTROL=1 renames the backup instead.
4. Run `put -r --delete`.

Expected: the allocation keeps both changes of step 2.
"""

import shutil

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    root = cluster.directory.parent
    environment = {"XDG_STATE_HOME": str(root / "state")}
    working_copy, subdirectory, backup_directory = root / "work", root / "work" / "shots", root / "backup"
    subdirectory.mkdir(parents=True)
    (subdirectory / "scene.txt").write_text("first")
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-r", working_copy, "film/project", **environment)
    shutil.copytree(subdirectory, backup_directory)
    cluster.require_cli("put", "-", "film/project/shots/scene.txt", stdin=b"second", **environment)
    cluster.require_cli("put", "-", "film/project/shots/sound.wav", stdin=b"sound", **environment)
    cluster.require_cli("get", "-r", "film/project", working_copy, **environment)

    shutil.rmtree(subdirectory)
    if IS_CONTROL:
        backup_directory.rename(subdirectory)
    else:
        shutil.copytree(backup_directory, subdirectory, copy_function=shutil.copy)
    upload = cluster.run_cli("put", "-r", "--delete", working_copy, "film/project", **environment)
    content = cluster.require_cli("get", "film/project/shots/scene.txt", "-").decode()
    has_sound = cluster.run_cli("stat", "film/project/shots/sound.wav").returncode == 0
    check_promise(
        content == "second" and has_sound,
        f"put -r --delete (exit code={upload.returncode}): the stored scene.txt has {content!r}, expected 'second'; "
        f"sound.wav exists={has_sound}",
    )
