"""A cluster of separately started processes, as in docs/deployment.md, so that each can have its own flags and binary."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import tomllib

from lib.harness import PORT_BASE, S3Client, get_binary, require, wait_until

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
API_ADDRESSES = ",".join(f"127.0.0.1:{PORT_BASE + index}" for index in range(3))
PEER_ADDRESSES = ",".join(f"controller-{index}=127.0.0.1:{PORT_BASE + 3 + index}" for index in range(3))


def make_node_names(indexes):
    return [f"node-{index}" for index in indexes]


class Deployment:
    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory
        self.credentials, self.config = directory / "credentials", directory / "credentials" / "client.toml"
        self.processes, self.flags = {}, {}
        (directory / "logs").mkdir()
        self.require_cli("cluster", "init", "--dir", self.credentials, "--controllers", API_ADDRESSES)

    def get_data_directory(self, name):
        return Path(self.flags.get(name, {}).get("data_dir", self.directory / "data" / name))

    def get_metrics_port(self, name):
        role, index = name.rsplit("-", 1)
        return PORT_BASE + {"controller": 6 + int(index), "gateway": 12 + 3 * int(index), "node": 31 + 2 * int(index)}[role]

    def make_default_flags(self, name):
        role, index = name.split("-")[0], int(name.rsplit("-", 1)[1])
        flags = {"name": name, "data_dir": self.get_data_directory(name), "metrics_listen": f"127.0.0.1:{self.get_metrics_port(name)}"}
        if role == "controller":
            return {
                **flags,
                "listen": f"127.0.0.1:{PORT_BASE + index}",
                "peers": PEER_ADDRESSES,
                "secrets_file": self.credentials / "controller-secrets.toml",
            }
        if role == "gateway":
            return {
                **flags,
                "listen": f"127.0.0.1:{PORT_BASE + 10 + 3 * index}",
                "forward_listen": f"127.0.0.1:{PORT_BASE + 11 + 3 * index}",
                "controllers": API_ADDRESSES,
                "join_token_file": self.credentials / "gateway-join-token",
            }
        return {
            **flags,
            "listen": f"127.0.0.1:{PORT_BASE + 30 + 2 * index}",
            "controllers": API_ADDRESSES,
            "join_token_file": self.credentials / "join-token",
            "failure_domain": name,
        }

    def start(self, *names, **flags):
        """Start each of names. The flags stay for later starts. None drops a flag, and True passes it without a value."""
        for name in names:
            require(not self.is_running(name), f"{name} runs already")
            self.flags.setdefault(name, {}).update(flags)
            command = [self.binary, name.split("-")[0]]
            for flag, value in {**self.make_default_flags(name), **self.flags[name]}.items():
                if value is not None:
                    command += ["--" + flag.replace("_", "-")] + ([] if value is True else [str(value)])
            with self.get_log_path(name).open("ab") as log_file:
                self.processes[name] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, env={**os.environ, "GOMAXPROCS": "2"}
                )

    def get_log_path(self, name):
        return self.directory / "logs" / f"{name}.log"

    def read_log(self, name):
        return self.get_log_path(name).read_text(errors="replace")

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def list_running(self, role=""):
        return [name for name in list(self.processes) if name.startswith(role) and self.is_running(name)]

    def send_signal(self, signal_number, *names):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop(self, *names, signal_number=signal.SIGTERM):
        self.send_signal(signal_number, *names)
        for name in names:
            self.processes[name].wait(150)

    def kill(self, *names):
        self.stop(*names, signal_number=signal.SIGKILL)

    def empty_data_directories(self, *names):
        for name in names:
            shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def run_cli(self, *arguments, stdin=b"", config=None, binary=None, timeout=150):
        environment = {
            **os.environ,
            "OSTRAKA_CONFIG": str(config or self.config),
            "XDG_STATE_HOME": str(self.directory / "state"),
            "GOMAXPROCS": "2",
        }
        return subprocess.run(
            [binary or self.binary, *map(str, arguments)], input=stdin, capture_output=True, env=environment, timeout=timeout
        )

    def require_cli(self, *arguments, **options):
        result = self.run_cli(*arguments, **options)
        require(result.returncode == 0, f"{' '.join(map(str, arguments[:3]))}: exit code={result.returncode}: {result.stderr[-300:]}")
        return result.stdout

    def read_json(self, *arguments, **options):
        """Return None if the command fails."""
        result = self.run_cli(*arguments, "--json", **options)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def get_status(self, **options):
        return self.read_json("status", **options) or {}

    def wait_healthy(self, timeout=60, **options):
        result = self.run_cli("status", "--wait-healthy", "--timeout", f"{timeout}s", timeout=timeout + 30, **options)
        require(result.returncode == 0, f"not healthy after {timeout} s: {result.stdout[-1500:]} {result.stderr[-300:]}")

    def wait_for_nodes(self, node_count, timeout=60, **options):
        wait_until(lambda: self.get_status(**options).get("nodes_up") == node_count, timeout, f"nodes_up={node_count}")

    def create_s3_client(self, index=0, config=None):
        key = tomllib.loads(Path(config or self.config).read_text())
        return S3Client(f"127.0.0.1:{PORT_BASE + 10 + 3 * index}", key["access_key"], key["secret_key"])


def read_access_key(config):
    return tomllib.loads(Path(config).read_text())["access_key"]


@contextlib.contextmanager
def start_deployment(node_count=10, gateway_count=1, binary=None, controller_flags=None, make_node_flags=lambda deployment, name: {}):
    signal.signal(signal.SIGTERM, lambda *_: require(False, "terminated at the time limit"))
    with tempfile.TemporaryDirectory(prefix="ostraka-bug-") as parent:
        deployment = Deployment(binary or get_binary(), Path(parent))
        try:
            deployment.start(*CONTROLLERS, **(controller_flags or {}))
            for name in make_node_names(range(node_count)):
                deployment.start(name, **make_node_flags(deployment, name))
            deployment.start(*(f"gateway-{index}" for index in range(gateway_count)))
            deployment.wait_for_nodes(node_count)
            for index in range(gateway_count):
                wait_until(lambda: deployment.create_s3_client(index).send("GET", "")[0] == 200, 30, f"start of gateway-{index}")  # noqa: B023
            deployment.wait_healthy()
            yield deployment
        finally:
            deployment.kill(*deployment.list_running())
            if "LOG_DIRECTORY" in os.environ:
                shutil.copytree(deployment.directory / "logs", os.environ["LOG_DIRECTORY"], dirs_exist_ok=True)
