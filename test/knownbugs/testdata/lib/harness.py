"""Black-box harness for the reproductions. Run a script from the project's root.

Environment: OSTRAKA_BINARY (default: built from the working directory), PORT_BASE, and CONTROL=1 to omit the trigger.
"""

import contextlib
import hashlib
import hmac
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse
import xml.etree.ElementTree as ElementTree
from collections.abc import Callable, Iterator
from pathlib import Path

PORT_BASE = int(os.environ.get("PORT_BASE", 11000))
BUILD_DIRECTORY = Path(tempfile.gettempdir()) / f"ostraka-bugs-{PORT_BASE}"
IS_CONTROL = os.environ.get("CONTROL") == "1"


def require(condition: object, message: str) -> None:
    """Check a step of the setup. A failure exits with code 2."""
    if not condition:
        print(f"SETUP FAILED: {message}")
        sys.exit(2)


def check_promise(condition: object, message: str) -> None:
    """Check the promise under test. A violation exits with code 1."""
    if not condition:
        print(f"BUG: {message}")
        sys.exit(1)


def wait_until(predicate: Callable[[], object], timeout: float, description: str) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        require(time.monotonic() < deadline, f"timeout after {timeout} s: {description}")
        time.sleep(0.1)


def build_binary(source_directory: str | Path, package: str, name: str) -> Path:
    BUILD_DIRECTORY.mkdir(exist_ok=True)
    require((Path(source_directory) / package).is_dir(), f"{package} does not exist")
    output = BUILD_DIRECTORY / name
    subprocess.run(["go", "build", "-o", output, package], cwd=source_directory, check=True)
    return output


def get_binary() -> Path:
    return Path(os.environ["OSTRAKA_BINARY"]).resolve() if "OSTRAKA_BINARY" in os.environ else build_binary(".", "./cmd/ostraka", "ostraka")


def is_running(pid: int) -> bool:
    """A zombie leader still holds its ports while another thread of the process exits."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


def is_process_of(pid: int | None, directory: str | Path) -> bool:
    """Report whether the command line of pid names directory. This guards against a reused pid."""
    try:
        return str(directory) in Path(f"/proc/{pid}/cmdline").read_text()
    except OSError:
        return False


def quote(text: str, safe: str = "") -> str:
    return urllib.parse.quote(text, safe=safe)


def find_all_text(document: bytes, *path: str) -> list[str]:
    return [element.text or "" for element in ElementTree.fromstring(document).findall("/".join("{*}" + p for p in path))]


class S3Client:
    def __init__(self, endpoint: str, access_key: str, secret_key: str) -> None:
        self.host = endpoint.removeprefix("http://")
        self.access_key, self.secret_key = access_key, secret_key

    def send(
        self, method: str, path: str, body: bytes = b"", query: dict | None = None, headers: dict | None = None, timeout: float = 20
    ) -> tuple[int, bytes, http.client.HTTPMessage | dict]:
        """Return (status, body, headers). Status 0 means that the connection failed."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        payload_hash = hashlib.sha256(body).hexdigest()
        signed = {"host": self.host, "x-amz-date": timestamp, "x-amz-content-sha256": payload_hash, **(headers or {})}
        names = sorted(signed)
        uri = "/" + quote(path, "/")
        query_string = "&".join(f"{quote(k)}={quote(str(v))}" for k, v in sorted((query or {}).items()))
        canonical = "\n".join([method, uri, query_string, *(f"{n}:{signed[n]}" for n in names), "", ";".join(names), payload_hash])
        key = ("AWS4" + self.secret_key).encode()
        for part in scope.split("/"):
            key = hmac.digest(key, part.encode(), "sha256")
        message = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(canonical.encode()).hexdigest()])
        signature = hmac.digest(key, message.encode(), "sha256").hex()
        signed["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.access_key}/{scope}, SignedHeaders={';'.join(names)}, Signature={signature}"
        )
        connection = http.client.HTTPConnection(self.host, timeout=timeout)
        try:
            connection.request(method, uri + ("?" + query_string if query_string else ""), body, signed)
            response = connection.getresponse()
            return response.status, response.read(), response.headers
        except (OSError, http.client.HTTPException):
            return 0, b"", {}
        finally:
            connection.close()

    def put(self, path: str, body: bytes = b"") -> None:
        """Write path, retrying for 10 s while the gateway reconnects to restarted nodes."""
        wait_until(lambda: self.send("PUT", path, body)[0] == 200, 10, f"PUT {path}")

    def create_upload(self, path: str) -> str:
        return find_all_text(self.send("POST", path, query={"uploads": ""})[1], "UploadId")[0]

    def upload_part(self, path: str, upload_id: str, body: bytes) -> bytes:
        """Upload part 1, and return the body of the request that completes the upload."""
        status, _, headers = self.send("PUT", path, body, {"partNumber": 1, "uploadId": upload_id})
        require(status == 200, f"UploadPart {path}: status={status}")
        part = f"<Part><PartNumber>1</PartNumber><ETag>{headers['ETag']}</ETag></Part>"
        return f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()

    def complete_upload(self, path: str, upload_id: str, document: bytes) -> int:
        status, body, _ = self.send("POST", path, document, {"uploadId": upload_id})
        return 500 if status == 200 and b"<Error>" in body else status

    def delete(self, path: str) -> None:
        wait_until(lambda: self.send("DELETE", path)[0] == 204, 10, f"DELETE {path}")

    def require_content(self, path: str, expected: bytes | None, allow_unavailable: bool = False) -> None:
        """expected=None means absent. A wrong answer fails at once; 5xx is retried for 10 s."""
        deadline = time.monotonic() + 10
        while True:
            status, body, _ = self.send("GET", path)
            if status in (200, 404):
                check_promise((body if status == 200 else None) == expected, f"GET {path}: wrong answer, status={status}")
                return
            if allow_unavailable:
                return
            check_promise(time.monotonic() < deadline, f"GET {path}: status={status}")
            time.sleep(0.1)

    def list_keys(self, bucket: str, page_size: int = 1000, version: int = 2) -> list[str]:
        keys, cursor = [], {}
        for _ in range(10000):
            query = {"max-keys": page_size, "encoding-type": "url", **cursor, **({"list-type": 2} if version == 2 else {})}
            status, body, _ = self.send("GET", bucket, query=query)
            require(status == 200, f"list {bucket}: status={status}")
            keys += [urllib.parse.unquote_plus(key) for key in find_all_text(body, "Contents", "Key")]
            if find_all_text(body, "IsTruncated") != ["true"]:
                return keys
            cursor = {"continuation-token": find_all_text(body, "NextContinuationToken")[0]} if version == 2 else {"marker": keys[-1]}
        raise RuntimeError(f"list {bucket} does not terminate")


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory

    def read_manifest(self) -> dict:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_process(self, name: int | str) -> dict:
        name = f"node-{name}" if isinstance(name, int) else name
        return next(p for p in self.read_manifest()["processes"] if p["name"] == name)

    def create_s3_client(self, index: int = 0) -> S3Client:
        manifest = self.read_manifest()
        return S3Client(manifest["s3_endpoints"][index], manifest["access_key"], manifest["secret_key"])

    def create_environment(self, **variables: str) -> dict[str, str]:
        return {**os.environ, "OSTRAKA_CONFIG": self.read_manifest()["config"], **variables}

    def run_cli(self, *arguments: object, stdin: bytes = b"", **variables: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [self.binary, *map(str, arguments)], input=stdin, capture_output=True, env=self.create_environment(**variables)
        )

    def require_cli(self, *arguments: object, **options: str | bytes) -> bytes:
        result = self.run_cli(*arguments, **options)
        require(result.returncode == 0, f"{' '.join(map(str, arguments[:2]))}: exit code={result.returncode}: {result.stderr[-120:]}")
        return result.stdout

    def send_signal(self, signal_number: int, *names: int | str) -> None:
        for name in names:
            os.kill(self.get_process(name)["pid"], signal_number)

    def kill(self, *names: int | str) -> None:
        pids = [self.get_process(name)["pid"] for name in names]
        self.send_signal(signal.SIGKILL, *names)
        wait_until(lambda: not any(map(is_running, pids)), 5, f"exit of {names}")

    def start(self, *names: int | str, check: bool = True) -> None:
        result = self.run_cli("dev", "start", *(self.get_process(name)["name"] for name in names), "--dir", self.directory)
        require(not check or result.returncode == 0, f"dev start {names}: {result.stderr[-150:]}")

    def replace_disk(self, name: int | str, source: Path | None = None) -> None:
        data_directory = self.get_process(name)["data_dir"]
        shutil.rmtree(data_directory)
        if source:
            subprocess.run(["cp", "-a", source, data_directory], check=True)
        else:
            os.mkdir(data_directory)

    def copy_disk(self, name: int | str) -> Path:
        copy = self.directory.parent / f"copy-{name}"
        subprocess.run(["cp", "-a", self.get_process(name)["data_dir"], copy], check=True)
        return copy

    def wait_healthy(self, timeout: float = 30) -> None:
        result = self.run_cli("status", "--wait-healthy", "--timeout", f"{timeout}s")
        require(result.returncode == 0, f"not healthy after {timeout} s")

    def wait_converged(self, allocation: str, timeout: float = 30) -> None:
        def is_converged() -> bool:
            members = json.loads(self.run_cli("allocation", "inspect", allocation, "--json").stdout or "{}").get("members", [])
            return (
                len(members) == 10
                and len({(m.get("version"), m.get("history_hash")) for m in members}) == 1
                and all(m["state"] == "voting" and not m["tentative_batches"] and not m["missing_fragments"] for m in members)
            )

        wait_until(is_converged, timeout, f"convergence of {allocation}")


@contextlib.contextmanager
def start_cluster(nodes: int = 10, gateways: int = 1, binary: Path | None = None) -> Iterator[Cluster]:
    binary = binary or get_binary()
    signal.signal(signal.SIGTERM, lambda *_: require(False, "terminated at the time limit"))
    with tempfile.TemporaryDirectory(prefix="ostraka-bug-") as parent:
        cluster = Cluster(binary, Path(parent) / "cluster")
        try:
            subprocess.run(
                [
                    binary,
                    "dev",
                    "up",
                    "--detach",
                    "--dir",
                    cluster.directory,
                    "--nodes",
                    str(nodes),
                    "--gateways",
                    str(gateways),
                    "--port-base",
                    str(PORT_BASE),
                ],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            yield cluster
        finally:
            if (cluster.directory / "cluster.json").exists():
                running = [p["name"] for p in cluster.read_manifest()["processes"] if is_process_of(p.get("pid"), parent)]
                cluster.kill(*running)
