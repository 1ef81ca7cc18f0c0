"""After a gateway's restart, boto3's repetition gets 500 for a file of its own access key (O35, C15; docs/s3.md, Repeated requests).

1. One access key stores a file in an allocation with retention 0, and one in a directory that it then renames.
2. The gateway is restarted in order. Meanwhile boto3 overwrites both, and a third file, so its first attempts are refused by the kernel.

Expected: all succeed, because nobody else writes. Only the file with retention 0 still gets 500.
CONTROL=1 keeps the default retention, and renames the file instead of its directory.
"""

import shutil
import signal
import subprocess
import time

from lib.harness import IS_CONTROL, check_promise, is_running, require, start_cluster, wait_until

PYTHON = shutil.which("python3", path=".tools/s3-clients/bin")
PROGRAM = """
import sys, boto3, botocore.config
endpoint, access_key, secret_key, path = sys.argv[1:]
s3 = boto3.client("s3", endpoint_url=endpoint, aws_access_key_id=access_key, aws_secret_access_key=secret_key, region_name="ostraka",
                  config=botocore.config.Config(retries={"max_attempts": 5}))
s3.meta.events.register("needs-retry.s3", lambda attempts, **_: print("attempted", flush=True) if attempts == 1 else None)
try:
    s3.put_object(Bucket=path.partition("/")[0], Key=path.partition("/")[2], Body=b"second")
except s3.exceptions.ClientError as error:
    print(path, error)
"""

require(PYTHON, ".tools/s3-clients is not installed")
with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    s3.put("scratch")
    if not IS_CONTROL:
        cluster.require_cli("allocation", "set", "scratch", "--retention", "0", "--force")
    for path in ("film/plain.edl", "film/draft/cut.edl", "scratch/cache.bin", "scratch/log", "scratch/log"):
        s3.put(path, b"first")
    cluster.require_cli("mv", *(("film/draft/cut.edl", "film/final/cut.edl") if IS_CONTROL else ("film/draft", "film/final")))
    for _ in range(20):
        s3.put("scratch/log", str(time.time()).encode())
        time.sleep(1)
    pid = cluster.get_process("gateway-0")["pid"]
    cluster.send_signal(signal.SIGTERM, "gateway-0")
    wait_until(lambda: not is_running(pid), 20, "exit of gateway-0")
    writers = [
        subprocess.Popen(
            [PYTHON, "-c", PROGRAM, f"http://{s3.host}", s3.access_key, s3.secret_key, path], stdout=subprocess.PIPE, text=True
        )
        for path in ("film/plain.edl", "film/final/cut.edl", "scratch/cache.bin")
    ]
    require(all(writer.stdout.readline() for writer in writers), "boto3 made no attempt")
    cluster.start("gateway-0")
    failures = [output for writer in writers if (output := writer.communicate(timeout=70)[0])]
    require(not any(writer.returncode for writer in writers), "boto3 did not reach the gateway")
    print(*failures)
    check_promise(not failures, f"{len(failures)} of 3 overwrites of the key's own files failed: {[text[:50] for text in failures]}")
    print("all overwrites succeeded")
