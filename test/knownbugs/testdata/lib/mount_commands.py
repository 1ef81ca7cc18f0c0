"""Mounts for scripts that run shell commands. Each mount of one allocation stands for one machine."""

import contextlib
import os
import signal
import subprocess

from lib.harness import require, wait_until

COMMAND_TIMEOUT = 60
GIT_ENVIRONMENT = {
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_CONFIG_NOSYSTEM": "1",
    "GIT_AUTHOR_NAME": "editor",
    "GIT_COMMITTER_NAME": "editor",
    "GIT_AUTHOR_EMAIL": "editor@example.invalid",
    "GIT_COMMITTER_EMAIL": "editor@example.invalid",
}


def is_mounted(directory):
    with open("/proc/self/mounts") as mounts:
        return any(line.split()[1] == str(directory) for line in mounts)


@contextlib.contextmanager
def start_mount(cluster, name, allocation="film"):
    """Yield the mount point and the mount's process. The log is name.log beside the mount point."""
    directory = cluster.directory.parent / name
    directory.mkdir()
    with open(f"{directory}.log", "wb") as log_file:
        process = subprocess.Popen(
            [cluster.binary, "mount", allocation, directory, "--cache-dir", f"{directory}-cache"],
            env=cluster.create_environment(),
            stdout=log_file,
            stderr=log_file,
        )
    try:
        wait_until(lambda: is_mounted(directory), 20, f"mount of {allocation} at {name}")
        yield directory, process
    finally:
        process.send_signal(signal.SIGKILL)
        process.wait()
        if is_mounted(directory):
            subprocess.run(["fusermount3", "-u", "-z", directory], check=True, timeout=COMMAND_TIMEOUT)


def run_script(directory, script, **variables):
    """Run a bash script in directory. variables are added to its environment."""
    environment = {**os.environ, **GIT_ENVIRONMENT, "LC_ALL": "C", **{name: str(value) for name, value in variables.items()}}
    return subprocess.run(
        ["timeout", "--signal=KILL", str(COMMAND_TIMEOUT), "bash", "-ec", f'cd "$0"\n{script}', directory],
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
    )


def require_script(directory, script, **variables):
    result = run_script(directory, script, **variables)
    require(result.returncode == 0, f"{script[:60]!r}: exit code={result.returncode}: {result.stderr[-200:]}")
    return result.stdout
