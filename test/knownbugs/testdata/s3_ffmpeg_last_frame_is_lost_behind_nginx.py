"""Behind nginx that buffers requests, ffmpeg -update 1 leaves an earlier frame as the object, and exits with 0 (S23).

Steps: nginx has 4 workers, one gateway, ip_hash, X-Forwarded-For and proxy_ignore_client_abort on. ffmpeg writes 30 frames to one key, 40 times.
Expected: each object is the last frame.
CONTROL=1 sends the frames directly to the gateway. The script samples a race, and needs ffmpeg and nginx.
"""  # noqa: E501

import shutil
import subprocess
import time

from lib.harness import IS_CONTROL, PORT_BASE, S3Client, check_promise, require, start_cluster, wait_until
from lib.presign import presign_url

RUN_COUNT = 40
PROXY_HOST = f"127.0.0.1:{PORT_BASE + 190}"
RENDER = [
    "ffmpeg",
    "-nostdin",
    "-v",
    "error",
    "-f",
    "lavfi",
    "-i",
    "testsrc2=size=640x360",
    "-frames:v",
    "30",
    "-f",
    "image2",
    "-c:v",
    "bmp",
    "-update",
    "1",
]

require(shutil.which("ffmpeg") and shutil.which("nginx"), "ffmpeg and nginx are required")
with start_cluster() as cluster:
    s3, root = cluster.create_s3_client(), cluster.directory.parent
    s3.put("film")
    (root / "nginx.conf").write_text(f"""daemon off; user root; worker_processes 4; pid {root}/nginx.pid; events {{}}
        http {{ access_log off; client_body_temp_path {root}/bodies; proxy_temp_path {root}/responses; client_max_body_size 0;
            upstream gateways {{ ip_hash; server {s3.host}; }}
            server {{ listen {PROXY_HOST}; location / {{ proxy_pass http://gateways; proxy_ignore_client_abort on;
                proxy_set_header Host $http_host; proxy_set_header X-Forwarded-For $remote_addr; }} }} }}""")
    subprocess.run([*RENDER, root / "last.bmp"], check=True)
    signer = s3 if IS_CONTROL else S3Client(PROXY_HOST, s3.access_key, s3.secret_key)
    with subprocess.Popen(["nginx", "-e", root / "error.log", "-c", root / "nginx.conf"]) as nginx:
        try:
            wait_until(lambda: signer.send("HEAD", "film")[0] == 200, 10, "the start of nginx")
            for index in range(RUN_COUNT):
                subprocess.run([*RENDER, "-protocol_opts", "method=PUT", presign_url(signer, "PUT", f"film/{index}.bmp")], check=True)
                time.sleep(0.2)
            time.sleep(5)
        finally:
            nginx.terminate()
    lost_count = sum(s3.send("GET", f"film/{index}.bmp")[1] != (root / "last.bmp").read_bytes() for index in range(RUN_COUNT))
    check_promise(not lost_count, f"in {lost_count} of {RUN_COUNT} runs, ffmpeg exited with 0, but the object is not its last frame")
