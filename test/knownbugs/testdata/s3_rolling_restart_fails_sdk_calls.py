"""A rolling restart of the gateways behind nginx fails boto3's calls, although boto3 repeats them (O35, C15).

1. nginx balances three gateways with the settings of docs/s3.md. They have a --shutdown-delay, as in a deployment.
2. Each thread saves its own key with boto3's default settings, in turn with two access keys. No writes overlap.
3. Each gateway gets SIGTERM and is started again, one at a time. nginx answers a few first attempts with 502.

Expected: every call succeeds. CONTROL=1 uses one access key. The script needs nginx and .tools/s3-clients.
"""

import collections
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

from lib.harness import IS_CONTROL, PORT_BASE, check_promise, is_running, require, start_cluster, wait_until
from lib.processes import read_command, spawn_process

PYTHON = shutil.which("python3", path=".tools/s3-clients/bin")
require(PYTHON and shutil.which("nginx"), ".tools/s3-clients or nginx is not installed")
if not os.path.samefile(sys.executable, PYTHON):
    os.execv(PYTHON, [PYTHON, *sys.argv])

import boto3  # noqa: E402
import botocore.config  # noqa: E402

PROXY_HOST, THREAD_COUNT, DURATION_SECONDS = f"127.0.0.1:{PORT_BASE + 190}", 24, 75
NAMES = [f"gateway-{index}" for index in range(3)]
counts, failures, has_ended = collections.Counter(), [], threading.Event()


def save_in_turn(clients, key):
    index = 0
    while not has_ended.is_set():
        index += 1
        try:
            result = clients[index % len(clients)].put_object(Bucket="film", Key=key, Body=str(index).encode())
            counts["repeated" if result["ResponseMetadata"]["RetryAttempts"] else "first attempt"] += 1
        except clients[0].exceptions.ClientError as error:
            failures.append(str(error))


with start_cluster(gateways=3) as cluster:
    gateways, root = [cluster.create_s3_client(index) for index in range(3)], cluster.directory.parent
    gateways[0].put("film")
    colleague = json.loads(cluster.require_cli("key", "create", "colleague", "--write", "film", "--json"))
    keys = [(gateways[0].access_key, gateways[0].secret_key), (colleague["access_key"], colleague["secret_key"])]
    commands = {name: [*read_command(cluster, name), "--shutdown-delay", "5s"] for name in NAMES}
    # A crash would make the gateways refuse more for 2 minutes.
    pids = [cluster.get_process(name)["pid"] for name in NAMES]
    cluster.send_signal(signal.SIGTERM, *NAMES)
    wait_until(lambda: not any(map(is_running, pids)), 30, "exit of the gateways")
    for name in NAMES:
        spawn_process(cluster, name, commands[name])
    for gateway in gateways:
        gateway.put("film/ready")
    (root / "nginx.conf").write_text(f"""daemon off; master_process off; pid {root}/nginx.pid; events {{ worker_connections 4096; }}
        http {{ access_log off; client_body_temp_path {root}/bodies; proxy_temp_path {root}/responses;
            upstream gateways {{ {"".join(f"server {gateway.host} fail_timeout=1s;" for gateway in gateways)} keepalive 32; }}
            server {{ listen {PROXY_HOST}; location / {{ proxy_pass http://gateways; proxy_set_header Connection "";
                proxy_ignore_client_abort on; proxy_request_buffering off; proxy_http_version 1.1;
                proxy_set_header Host $http_host; proxy_set_header X-Forwarded-For $remote_addr; }} }} }}""")
    clients = [
        boto3.client(
            "s3",
            endpoint_url=f"http://{PROXY_HOST}",
            aws_access_key_id=access_key,
            aws_secret_access_key=secret_key,
            region_name="ostraka",
            config=botocore.config.Config(max_pool_connections=THREAD_COUNT),
        )
        for access_key, secret_key in keys[: 1 if IS_CONTROL else 2]
    ]
    threads = [threading.Thread(target=save_in_turn, args=(clients, f"cut-{index}.edl")) for index in range(THREAD_COUNT)]
    with subprocess.Popen(["nginx", "-e", root / "error.log", "-c", root / "nginx.conf"]) as nginx:
        try:
            time.sleep(1)
            for thread in threads:
                thread.start()
            deadline = time.monotonic() + DURATION_SECONDS
            while time.monotonic() < deadline and not failures:
                index = counts["restarts"] % 3
                pid = cluster.get_process(NAMES[index])["pid"]
                cluster.send_signal(signal.SIGTERM, NAMES[index])
                wait_until(lambda pid=pid: not is_running(pid), 30, f"exit of {NAMES[index]}")
                spawn_process(cluster, NAMES[index], commands[NAMES[index]])
                gateways[index].put("film/ready")
                counts["restarts"] += 1
                time.sleep(1.5)
            has_ended.set()
            for thread in threads:
                thread.join()
        finally:
            has_ended.set()
            nginx.terminate()
    print(*[line[:130] for line in (root / "error.log").read_text().splitlines() if "connect()" not in line][:3], sep="\n")
    check_promise(not failures, f"{len(failures)} calls failed, {dict(counts)}: {failures[:1]}")
    print(f"no call failed: {dict(counts)}")
