"""A download by s5cmd or rclone must not mix two versions of an object. Their ranged requests have no If-Match.

Steps: download an object of 264 MiB with default settings, while another client replaces it repeatedly.
Expected: the download fails, or has the bytes of one version.
CONTROL=1 adds the flags with which each client sends one request.
"""

import os
import shutil
import subprocess
import threading
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, find_all_text, require, start_cluster

PART_SIZE = 8 << 20
PART_COUNT = 33  # rclone downloads in ranges from 256 MiB, and s5cmd from 50 MiB.
ATTEMPT_COUNT = 5
COMMANDS = [
    ["s5cmd", "cp", *(["--part-size=1000"] if IS_CONTROL else []), "s3://film/scene"],
    ["rclone", "copyto", *(["--multi-thread-streams=0"] if IS_CONTROL else []), "store:film/scene"],
]

os.environ["PATH"] = f"{Path('.tools/s3-clients/bin').resolve()}:{os.environ['PATH']}"
require(shutil.which("rclone") and shutil.which("s5cmd"), "rclone or s5cmd is not in PATH")
with start_cluster() as cluster:
    cluster.require_cli("allocation", "create", "film")
    s3_client = cluster.create_s3_client()
    # As with the AWS CLI, the multipart objects have no MD5 that rclone could verify.
    for name in "AB":
        s3_client.put("film/part", name.encode() * PART_SIZE)
        upload_id: str = s3_client.create_upload(f"film/{name}")
        parts: str = ""
        for number in range(1, PART_COUNT + 1):
            query = {"partNumber": number, "uploadId": upload_id}
            body: bytes = s3_client.send("PUT", f"film/{name}", query=query, headers={"x-amz-copy-source": "film/part"})[1]
            parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{find_all_text(body, 'ETag')[0]}</ETag></Part>"
        document: bytes = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        require(s3_client.complete_upload(f"film/{name}", upload_id, document) == 200, f"completion of {name} failed")
    cluster.require_cli("cp", "film/A", "film/scene")
    is_finished = threading.Event()

    def replace_object() -> None:
        while not is_finished.is_set():
            for source in "BA":
                s3_client.send("PUT", "film/scene", headers={"x-amz-copy-source": f"film/{source}"})
                is_finished.wait(0.1)

    threading.Thread(target=replace_object, daemon=True).start()
    output: Path = cluster.directory.parent / "scene"
    endpoint: str = f"http://{s3_client.host}"
    environment: dict[str, str] = {
        "PATH": os.environ["PATH"],
        "HOME": str(output.parent),
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ACCESS_KEY_ID": s3_client.access_key,
        "AWS_SECRET_ACCESS_KEY": s3_client.secret_key,
        "S3_ENDPOINT_URL": endpoint,
        "RCLONE_CONFIG_STORE_TYPE": "s3",
        "RCLONE_CONFIG_STORE_PROVIDER": "Other",
        "RCLONE_CONFIG_STORE_ENDPOINT": endpoint,
        "RCLONE_CONFIG_STORE_ACCESS_KEY_ID": s3_client.access_key,
        "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY": s3_client.secret_key,
    }
    affected_clients: list[str] = []
    for command in COMMANDS:
        for _ in range(ATTEMPT_COUNT):
            output.unlink(missing_ok=True)
            exit_code: int = subprocess.run([*command, output], env=environment, capture_output=True).returncode
            require(exit_code == 0 or not IS_CONTROL, f"{command[0]}: {exit_code=}")
            content: bytes = output.read_bytes() if exit_code == 0 else b""
            if b"A" in content and b"B" in content:
                affected_clients.append(command[0])
                break
    is_finished.set()
    check_promise(not affected_clients, f"a download with exit code 0 has bytes of two versions: {affected_clients=}")
