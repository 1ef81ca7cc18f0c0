"""`cluster backup` to a symbolic link must update the link's target, or fail.

Steps:
1. Write a backup, and create a symbolic link to it. Create a key, which changes the controllers' state.
2. Write a backup to the link (to its target with CONTROL=1).

Expected: if step 2 succeeds, the target has the new backup.
"""

from lib.harness import IS_CONTROL, check_promise, start_cluster

with start_cluster() as cluster:
    target_path, link_path = cluster.directory.parent / "target.backup", cluster.directory.parent / "link.backup"
    cluster.require_cli("cluster", "backup", target_path)
    first_backup = target_path.read_bytes()
    link_path.symlink_to(target_path)
    cluster.require_cli("key", "create", "second-admin", "--admin")

    result = cluster.run_cli("cluster", "backup", target_path if IS_CONTROL else link_path)
    print(f"cluster backup: exit code={result.returncode}")
    check_promise(
        result.returncode != 0 or target_path.read_bytes() != first_backup,
        f"cluster backup exited with 0, but the link's target has the previous backup; is_symlink={link_path.is_symlink()}",
    )
