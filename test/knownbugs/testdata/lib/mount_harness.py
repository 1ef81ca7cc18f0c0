"""Additions to harness.py: mounts of an allocation, each served by its own `ostraka mount` process."""

import contextlib
import os
import signal
import subprocess
import sys
import traceback
from pathlib import Path

from lib.harness import require, start_cluster, wait_until

ALLOCATION = "film"
SCRIPT_TIMEOUT_SECONDS = 270


class Mount:
    def __init__(self, cluster, name, arguments):
        self.cluster, self.arguments = cluster, arguments
        self.directory, self.cache_directory, self.log_path = (
            cluster.directory.parent / f"{name}{suffix}" for suffix in ("", "-cache", ".log")
        )
        self.directory.mkdir()
        self.start_process()

    def __truediv__(self, name):
        return self.directory / name

    def is_mounted(self):
        return f" {self.directory} " in Path("/proc/self/mounts").read_text()

    def start_process(self):
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                [self.cluster.binary, "mount", *self.arguments, self.directory, "--cache-dir", self.cache_directory],
                stdout=log_file,
                stderr=log_file,
                env=self.cluster.create_environment(),
            )
        wait_until(lambda: self.is_mounted() or self.process.poll() is not None, 30, f"mount of {self.directory}")
        require(self.process.poll() is None, f"mount exited: {self.log_path.read_text()[-200:]}")

    def stop_process(self):
        self.process.kill()
        self.process.wait()
        subprocess.run(["fusermount3", "-u", "-z", self.directory], capture_output=True)

    def run_shell(self, script, check=True, timeout=60):
        """Run script with sh in the mount's root, and return the CompletedProcess."""
        result = subprocess.run(["sh", "-c", script], cwd=self.directory, capture_output=True, text=True, timeout=timeout)
        require(not check or result.returncode == 0, f"{script}: exit code={result.returncode}: {result.stderr[-200:]}")
        return result

    def list_conflict_copies(self):
        return sorted(self.directory.rglob("*.conflict-*"))


@contextlib.contextmanager
def start_mounts(*argument_lists):
    """Start a cluster with the allocation ALLOCATION. Yield it and one Mount for each list of arguments of `ostraka mount`.

    An unexpected exception, or a run above SCRIPT_TIMEOUT_SECONDS, is a setup failure.
    """
    signal.signal(signal.SIGALRM, lambda *_: require(False, f"timeout after {SCRIPT_TIMEOUT_SECONDS} s"))
    signal.alarm(SCRIPT_TIMEOUT_SECONDS)
    mounts = []
    try:
        with start_cluster() as cluster:
            try:
                os.chmod(cluster.directory.parent, 0o755)
                cluster.require_cli("allocation", "create", ALLOCATION)
                for index, arguments in enumerate(argument_lists or ([ALLOCATION], [ALLOCATION])):
                    mounts.append(Mount(cluster, f"mount-{index}", arguments))
                yield cluster, *mounts
            finally:
                for mount in mounts:
                    mount.stop_process()
    except Exception:
        traceback.print_exc(file=sys.stdout)
        require(False, "unexpected exception")


def read_stored_file(cluster, path):
    """Return the stored content of path, without a mount."""
    return cluster.require_cli("get", f"{ALLOCATION}/{path}", "-")


def try_call(function, *arguments):
    """Return the OSError that function raises, or None."""
    try:
        function(*arguments)
    except OSError as error:
        return error
    return None
