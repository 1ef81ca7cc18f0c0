#!/usr/bin/env python3
"""A script whose output goes to a file on the mount runs a command as another user, which reopens that file.

CONTROL=1 runs the command as the same user.
"""

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, read_stored_file, start_mounts

USER_ID = 0 if IS_CONTROL else 1000

with start_mounts([ALLOCATION, "--allow-other"]) as (cluster, mount):
    result = mount.run_shell(f"(echo one; setpriv --reuid {USER_ID} sh -c 'echo two >/dev/stdout'; true) >log", check=False)
    contents = [read_stored_file(cluster, "log"), *(path.read_bytes() for path in mount.list_conflict_copies())]
    check_promise(
        not result.stderr and any(b"two" in content for content in contents), f"stored: {contents}; error: {result.stderr.strip()}"
    )
