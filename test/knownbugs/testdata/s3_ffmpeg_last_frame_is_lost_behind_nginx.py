"""Behind nginx that buffers requests, ffmpeg -update 1 leaves an earlier frame as the object, and exits with 0 (S23).

Steps: ffmpeg writes two frames to one key. Their headers reach nginx in that order. The end of the first frame arrives
after the second, as after a lost packet.
Expected: the object is the last frame.
CONTROL=1 sets proxy_request_buffering off, as docs/s3.md asks. The script needs ffmpeg and nginx.
"""

import shutil
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from lib.harness import IS_CONTROL, PORT_BASE, S3Client, check_promise, require, start_cluster, wait_until
from lib.presign import presign_url

PROXY_ADDRESS, RELAY_ADDRESS = ("127.0.0.1", PORT_BASE + 190), ("127.0.0.1", PORT_BASE + 191)
RENDER = ["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=640x360", "-frames:v", "2"]
RENDER += ["-f", "image2", "-c:v", "bmp", "-update", "1"]
LAST_CHUNK = b"\r\n0\r\n\r\n"
DELAYED_BYTE_COUNT = 1000


def receive_request(listener: socket.socket) -> bytes:
    request = b""
    with listener.accept()[0] as connection:
        while not request.endswith(LAST_CHUNK) and (data := connection.recv(1 << 20)):
            request += data
    return request


def relay_frames(listener: socket.socket) -> None:
    first_request, second_request = receive_request(listener), receive_request(listener)
    with socket.create_connection(PROXY_ADDRESS, 30) as first, socket.create_connection(PROXY_ADDRESS, 30) as second:
        first.sendall(first_request[:-DELAYED_BYTE_COUNT])
        time.sleep(1)
        second.sendall(second_request)
        time.sleep(1)
        first.sendall(first_request[-DELAYED_BYTE_COUNT:])
        print(first.recv(4096).splitlines()[:1], second.recv(4096).splitlines()[:1])


require(shutil.which("ffmpeg") and shutil.which("nginx"), "ffmpeg and nginx are required")
with start_cluster() as cluster, socket.create_server(RELAY_ADDRESS) as relay, ThreadPoolExecutor(1) as executor:
    s3, root = cluster.create_s3_client(), cluster.directory.parent
    s3.put("film")
    (root / "nginx.conf").write_text(f"""daemon off; user root; worker_processes 1; pid {root}/nginx.pid; events {{}}
        http {{ access_log off; client_body_temp_path {root}/bodies; proxy_temp_path {root}/responses; client_max_body_size 0;
            server {{ listen 127.0.0.1:{PROXY_ADDRESS[1]}; location / {{ proxy_pass http://{s3.host}; proxy_ignore_client_abort on;
                proxy_http_version 1.1; proxy_request_buffering {"off" if IS_CONTROL else "on"};
                proxy_set_header Host $http_host; proxy_set_header X-Forwarded-For $remote_addr; }} }} }}""")
    subprocess.run([*RENDER, root / "last.bmp"], check=True)
    proxy, signer = (S3Client(f"{host}:{port}", s3.access_key, s3.secret_key) for host, port in (PROXY_ADDRESS, RELAY_ADDRESS))
    with subprocess.Popen(["nginx", "-e", root / "error.log", "-c", root / "nginx.conf"]) as nginx:
        try:
            wait_until(lambda: proxy.send("HEAD", "film")[0] == 200, 10, "the start of nginx")
            relay.settimeout(60)
            relayed = executor.submit(relay_frames, relay)
            subprocess.run([*RENDER, "-protocol_opts", "method=PUT", presign_url(signer, "PUT", "film/frame.bmp")], check=True)
            relayed.result()
        finally:
            nginx.terminate()
    status, content, _ = s3.send("GET", "film/frame.bmp")
    require(status == 200, f"GET: status={status}")
    check_promise(content == (root / "last.bmp").read_bytes(), "ffmpeg exited with 0, but the object is not its last frame")
