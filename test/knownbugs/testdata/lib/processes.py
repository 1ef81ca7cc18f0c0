"""Additions to harness.py: processes with flags that `ostraka dev start` cannot pass, and size-limited data directories."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from lib.harness import PORT_BASE, Cluster, wait_until


def read_command(cluster: Cluster, name: int | str) -> list[str]:
    """Return the command line of the running process name."""
    return Path(f"/proc/{cluster.get_process(name)['pid']}/cmdline").read_text().split("\0")[:-1]


def set_flags(command: list[str], **flags: object) -> list[str]:
    """Return command with each flag replaced or appended. data_dir="x" sets --data-dir x."""
    command = list(command)
    for name, value in flags.items():
        flag = "--" + name.replace("_", "-")
        if flag in command:
            command[command.index(flag) + 1] = str(value)
        else:
            command += [flag, str(value)]
    return command


def count_threads(pid: int) -> int:
    try:
        return len(os.listdir(f"/proc/{pid}/task"))
    except (FileNotFoundError, ProcessLookupError):
        return 0


def kill_processes(cluster: Cluster, *names: int | str) -> None:
    """Kill those of names that run, and wait for all their threads. Cluster.kill can return while their ports are still bound."""
    pids = {name: cluster.get_process(name)["pid"] for name in names}
    cluster.kill(*(name for name, pid in pids.items() if count_threads(pid) > 1))
    wait_until(lambda: all(count_threads(pid) <= 1 for pid in pids.values()), 5, f"exit of all threads of {names}")


def spawn_process(cluster: Cluster, name: int | str, command: list[str]) -> None:
    """Start command, and record its pid under name in cluster.json, so that start_cluster kills it at exit."""
    name = f"node-{name}" if isinstance(name, int) else name
    with (cluster.directory / "logs" / f"{name}.log").open("ab") as log_file:
        process = subprocess.Popen(command, stdout=log_file, stderr=log_file, env={**os.environ, "GOMAXPROCS": "2"})
    manifest = cluster.read_manifest()
    if not any(entry["name"] == name for entry in manifest["processes"]):
        manifest["processes"].append({"name": name})
    next(entry for entry in manifest["processes"] if entry["name"] == name)["pid"] = process.pid
    (cluster.directory / "cluster.json").write_text(json.dumps(manifest))


def restart_nodes(cluster: Cluster, flags_by_index: dict[int | str, dict]) -> dict[int | str, list[str]]:
    """Restart each node of flags_by_index with its changed flags. Return the previous command lines by index."""
    commands = {index: read_command(cluster, index) for index in flags_by_index}
    kill_processes(cluster, *commands)
    for index, flags in flags_by_index.items():
        spawn_process(cluster, index, set_flags(commands[index], **flags))
    return commands


def add_node(cluster: Cluster, index: int, **flags: object) -> None:
    """Start node-index, for an index from 10, with the flags of node-0 except for flags."""
    address = f"127.0.0.1:{PORT_BASE + 30 + 2 * index}"
    spawn_process(
        cluster,
        index,
        set_flags(
            read_command(cluster, 0),
            name=f"node-{index}",
            data_dir=cluster.directory / "data" / f"node-{index}",
            listen=address,
            advertise=address,
            metrics_listen=f"127.0.0.1:{PORT_BASE + 31 + 2 * index}",
            **flags,
        ),
    )


def get_status(cluster: Cluster) -> dict:
    return json.loads(cluster.run_cli("status", "--json").stdout or "{}")


def wait_for_nodes(cluster: Cluster, node_count: int) -> None:
    wait_until(lambda: get_status(cluster).get("nodes_up") == node_count, 20, f"nodes_up={node_count}")


def enter_mount_namespace() -> None:
    """Execute the script again in a private mount namespace, so that its mounts end with it."""
    if "IN_MOUNT_NAMESPACE" not in os.environ:
        os.execvpe(
            "unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "IN_MOUNT_NAMESPACE": "1"}
        )


@contextlib.contextmanager
def mount_node_disks(cluster: Cluster, options: str) -> Iterator[list[Path]]:
    """Restart the 10 nodes, each on its own tmpfs with the mount options. Yield their data directories."""
    directories = [Path(cluster.get_process(index)["data_dir"]) for index in range(10)]
    kill_processes(cluster, *range(10))
    try:
        for index, directory in enumerate(directories):
            copy = cluster.copy_disk(index)
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", directory], check=True)
            shutil.copytree(copy, directory, dirs_exist_ok=True)
        cluster.start(*range(10))
        yield directories
    finally:
        subprocess.run(["umount", "--lazy", *directories], capture_output=True)
