"""rclone must not delete a save that follows its own upload. Needs rclone 1.73.

Steps: a relay delays the response to rclone's upload until another client has saved the key. rclone then verifies the object.
Expected: the key keeps that save.
CONTROL=1 adds `--s3-no-head`, which omits the verification.
"""

import http.server
from collections.abc import Callable

from lib.clients import find_client, run_client
from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.relay import start_relay

RCLONE = find_client("rclone")

with start_cluster() as cluster:
    s3, source, methods = cluster.create_s3_client(), cluster.directory.parent / "scene", []
    s3.put("film")
    source.write_bytes(b"upload")

    def save_after_upload(request: http.server.BaseHTTPRequestHandler, send_body: Callable[[], int]) -> bool:
        send_body()
        if request.command == "PUT" and "PUT" not in methods:
            s3.put("film/scene", b"later save")
        methods.append(request.command)
        return True

    with start_relay(s3.host, save_after_upload) as relay_host:
        flags = ["--s3-provider=Other", "--s3-env-auth", "--s3-no-check-bucket", *(["--s3-no-head"] if IS_CONTROL else [])]
        upload = run_client(cluster, RCLONE, "copyto", f"--s3-endpoint=http://{relay_host}", *flags, source, ":s3:film/scene")
    require("PUT" in methods, f"rclone sent no upload: {upload.stderr.decode()}")
    check_promise(s3.send("GET", "film/scene")[1] == b"later save", f"rclone sent {methods}, and exited with code {upload.returncode}")
