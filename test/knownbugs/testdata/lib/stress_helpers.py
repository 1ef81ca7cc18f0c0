"""Helpers for the stress reproductions: mounts, process counters, and Go programs."""

import contextlib
import os
import re
import subprocess
import time
from pathlib import Path

from .harness import require, wait_until


def read_status_mebibytes(pid, field):
    """Return a memory field of /proc/PID/status, such as VmRSS or VmHWM, or 0 if the process has exited."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith(field + ":")), 0)


def read_received_bytes(pid):
    """Return the bytes that the open TCP connections of the process have received."""
    lines = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout.splitlines()
    return sum(int(count) for line in lines if f"pid={pid}," in line for count in re.findall(r"bytes_received:(\d+)", line))


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def list_node_pids(cluster):
    return [process["pid"] for process in cluster.read_manifest()["processes"] if process["role"] == "node"]


def time_cli(cluster, *arguments, stdin=b""):
    """Return the result of the command, and its duration in seconds."""
    started_at = time.monotonic()
    result = cluster.run_cli(*arguments, stdin=stdin)
    return result, time.monotonic() - started_at


def build_program(cluster, script_path):
    """Build main.go in the directory that has the script's name."""
    program = cluster.directory.parent / "program"
    build = subprocess.run(["go", "build", "-o", program, Path(script_path).resolve().with_suffix("") / "main.go"])
    require(build.returncode == 0, "go build failed")
    return program


@contextlib.contextmanager
def start_mount(cluster, allocation, name, *flags):
    """Yield the mount point and the mount's process. Its log is NAME.log beside the mount point."""
    mount_point = cluster.directory.parent / name
    mount_point.mkdir(exist_ok=True)
    command = [cluster.binary, "mount", allocation, mount_point, "--cache-dir", f"{mount_point}-cache", *flags]
    with open(f"{mount_point}.log", "ab") as log_file:
        process = subprocess.Popen(command, env=cluster.create_environment(), stdout=log_file, stderr=log_file)
    try:
        wait_until(lambda: f" {mount_point} " in Path("/proc/mounts").read_text(), 30, f"mount of {allocation}")
        yield mount_point, process
    finally:
        process.kill()
        process.wait()
        subprocess.run(["fusermount3", "-u", "-z", mount_point], capture_output=True, timeout=30)
