"""A large directory's time does not follow another mount's new file, so Git's untracked cache and Python's importer miss it.

CONTROL=1 creates the file on the same mount.
"""

import time

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import start_mounts

with start_mounts() as (cluster, first, second):
    first.run_shell("mkdir scripts; cd scripts; seq 501 | xargs touch; ls")
    before = (first / "scripts").stat().st_mtime_ns
    (first if IS_CONTROL else second).run_shell("echo 2 > scripts/new.py")
    time.sleep(1.5)
    check_promise(
        (first / "scripts").stat().st_mtime_ns != before, "1.5 s after scripts/new.py was created, its directory has the same time"
    )
