"""`rsync -au --delete` into a copy that is younger than the source's last command hides the merge.

1. The laptop has a copy of the desktop's working copy. The desktop fetches a colleague's save of cut.xml.
2. The laptop's copy moves to another disk, as `cp -a` or `mv` does it, and the user edits the earlier cut.xml there.
3. `rsync --archive --update --delete desktop/ disk/` keeps that edit, and replaces the record.
4. `put -r` must report a conflict.

CONTROL=1 moves the copy before the desktop's fetch.
"""

import subprocess
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    desktop, laptop, disk = (cluster.directory.parent / name for name in ("desktop", "laptop", "disk"))
    s3.put("film")
    s3.put("film/shot/cut.xml", b"original\n")
    cluster.require_cli("get", "-r", "film/shot", desktop)
    subprocess.run(["cp", "-a", desktop, laptop], check=True)
    if IS_CONTROL:
        subprocess.run(["cp", "-a", laptop, disk], check=True)
    time.sleep(1.1)  # rsync compares modification times in seconds.
    s3.put("film/shot/cut.xml", b"the colleague's save\n")
    cluster.require_cli("get", "-r", "film/shot", desktop)
    time.sleep(1.1)
    if not IS_CONTROL:
        subprocess.run(["cp", "-a", laptop, disk], check=True)
    (disk / "cut.xml").write_text("an edit of the original\n")
    time.sleep(1.1)
    subprocess.run(["rsync", "--archive", "--update", "--delete", f"{desktop}/", disk], check=True)
    result = cluster.run_cli("put", "-r", disk, "film/shot")
    require(result.returncode in (0, 3), f"put -r: {result.stderr[-200:]}")
    stored = cluster.require_cli("get", "film/shot/cut.xml", "-")
    check_promise(
        stored == b"the colleague's save\n", f"put -r exited with {result.returncode}, and replaced the colleague's save by {stored}"
    )
    print(f"exit code={result.returncode}")
