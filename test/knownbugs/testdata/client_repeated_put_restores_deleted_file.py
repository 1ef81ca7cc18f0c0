"""put -r, repeated after it was killed, stores files again that a colleague has deleted meanwhile (L13, L16, F2).

1. put -r of new frames is killed once some of them are stored.
2. A colleague deletes the stored frames.
3. The command is repeated.

Expected: the deleted frames stay deleted, or are conflicts. CONTROL=1 lets the first command finish.
"""

import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

with start_cluster() as cluster:
    s3, directory = cluster.create_s3_client(), cluster.directory.parent / "project"
    s3.put("film")
    directory.mkdir()
    (directory / "cut.xml").write_text("cut")
    cluster.require_cli("put", "-r", directory, "film/project")
    for index in range(2000):
        (directory / f"frame-{index:04}").write_bytes(b"%d" % index * 1000)
    watcher = subprocess.Popen(
        [cluster.binary, "watch", "film/project/frame-", "--since", "0"],
        env=cluster.create_environment(),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    upload = subprocess.Popen([cluster.binary, "put", "-r", directory, "film/project"], env=cluster.create_environment())
    try:
        watcher.stdout.readline()
        if not IS_CONTROL:
            upload.kill()
        require(upload.wait(60) == (0 if IS_CONTROL else -9), f"put -r: exit code={upload.returncode}")
    finally:
        watcher.kill()
        upload.kill()
    deleted_paths = [key for key in s3.list_keys("film") if "frame-" in key][:10]
    require(deleted_paths, "no frame is stored")
    for path in deleted_paths:
        cluster.require_cli("rm", f"film/{path}")
    result = cluster.run_cli("put", "-r", directory, "film/project")
    restored_paths = set(deleted_paths) & set(s3.list_keys("film"))
    check_promise(
        not restored_paths,
        f"the repeated put -r exited with {result.returncode}, and stored {len(restored_paths)} of {len(deleted_paths)} deleted files again",  # noqa: E501
    )
    print(f"{len(deleted_paths)} files stay deleted")
