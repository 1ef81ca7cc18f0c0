"""A mount in a container takes all outside processes of a user for one, so a viewer's read lets an outdated editor replace a save (MT1).

It needs root. CONTROL=1 runs the mount in the PID namespace of the editor.
"""

import subprocess

from lib.harness import IS_CONTROL, check_promise, start_cluster, wait_until
from lib.mount_commands import is_mounted
from lib.mount_harness import read_stored_file, try_call

with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("put", "-", "film/cut.edl", stdin=b"original")
    directory = cluster.directory.parent / "mount"
    directory.mkdir()
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--kill-child"]
    process = subprocess.Popen(
        [*prefix, cluster.binary, "mount", "film", directory, "--cache-dir", f"{directory}-cache"], env=cluster.create_environment()
    )
    try:
        wait_until(lambda: is_mounted(directory), 20, "mount")
        loaded = (directory / "cut.edl").read_bytes()
        cluster.require_cli("put", "-", "film/cut.edl", stdin=b"colleague")
        subprocess.run(["cat", directory / "cut.edl"], stdout=subprocess.DEVNULL, check=True)
        error = try_call((directory / "cut.edl").write_bytes, loaded + b", editor")
        stored = read_stored_file(cluster, "cut.edl")
        check_promise(stored == b"colleague", f"the outdated save returned error={error}: stored={stored}")
    finally:
        process.kill()
        process.wait()
        subprocess.run(["fusermount3", "-u", "-z", directory], capture_output=True)
