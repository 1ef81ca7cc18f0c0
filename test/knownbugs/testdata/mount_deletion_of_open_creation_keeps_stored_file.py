"""An unlink of a new, empty file that is still open succeeds, but keeps the file that another mount has stored under its name.

1. Mount 0 opens a new name with O_CREAT, and writes nothing. Mount 1 stores content under that name.
2. Mount 0 unlinks the name, and closes the descriptor.

Expected: if unlink succeeds, the name is absent. CONTROL=1 calls fsync after the creation.
"""

import os

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import start_mounts, try_call

with start_mounts() as (cluster, first, second):
    descriptor = os.open(first / "file", os.O_RDWR | os.O_CREAT, 0o644)
    if IS_CONTROL:
        os.fsync(descriptor)
    second.run_shell("printf other > file && sync file")
    error = try_call(os.unlink, first / "file")
    os.close(descriptor)
    check_promise(error or "file" not in os.listdir(second.directory), "unlink succeeded, but the file exists")
    print(f"the unlink was applied or refused: error={error}")
