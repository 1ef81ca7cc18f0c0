#!/usr/bin/env python3
"""Vim opens a file within 1 s of a listing, after another mount has saved it. It takes its own sequential save for a conflict.

CONTROL=1 omits the listing.
"""

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import read_stored_file, start_mounts

with start_mounts() as (cluster, first, second):
    for index in range(5):
        name = f"file{index}"
        second.run_shell(f"echo start >{name}")
        listing = "true" if IS_CONTROL else "ls -l"
        first.run_shell(f"""{listing}; echo theirs >{second / name}; vim -N -u NONE -i NONE -es '+$put =7' +wq {name} </dev/null""")
        stored = read_stored_file(cluster, name)
        if stored != b"theirs\n7\n":
            break
    check_promise(stored == b"theirs\n7\n", f"Vim exited with 0, and the file has {stored}")
