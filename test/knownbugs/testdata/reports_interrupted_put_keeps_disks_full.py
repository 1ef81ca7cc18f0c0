"""A `put` that ends by SIGINT must free its staged stripes, as one that fails for lack of space does.

Steps: on nodes of 48 MiB, interrupt an upload after 160 MiB, wait 30 s, and store a file of 160 MiB.
Expected: the second upload succeeds, because the allocation is empty.
CONTROL=1 omits the first upload.
"""

import os
import signal
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise, start_cluster

os.environ["OSTRAKA_CAPACITY"] = "48MiB"
signal.signal(signal.SIGINT, signal.default_int_handler)  # A child would inherit SIG_IGN from a background shell.
with start_cluster() as cluster:
    content = os.urandom(1 << 20) * 160
    cluster.require_cli("allocation", "create", "film")
    if not IS_CONTROL:
        process = subprocess.Popen([cluster.binary, "put", "-", "film/master.mov"], stdin=subprocess.PIPE, env=cluster.create_environment())
        process.stdin.write(content)
        process.send_signal(signal.SIGINT)
        process.wait()
        time.sleep(30)
    result = cluster.run_cli("put", "-", "film/master.mov", stdin=content)
    print(cluster.run_cli("stat", "film").stdout.decode())
    check_promise(result.returncode == 0, f"the repeated put into an empty allocation failed: {result.stderr.decode()[:70]}")
