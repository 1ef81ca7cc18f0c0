"""A forked pyarrow job fails with 500 on a healthy cluster if another client has just saved its key (S3, C15).

1. A dispatcher stores film/inbox/job.json with boto3, and forks a worker, as multiprocessing, RQ and Celery do.
2. The worker moves that file to film/done/job.json with pyarrow. The next job begins after it has exited.

Expected: every job succeeds. CONTROL=1 runs the jobs without a fork.
"""

import shutil
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

PYTHON = shutil.which("python3", path=".tools/s3-clients/bin")
PROGRAM = """
import multiprocessing, sys, time
import boto3
from pyarrow.fs import S3FileSystem

endpoint, access_key, secret_key, is_forked = sys.argv[1:]
s3 = boto3.client("s3", endpoint_url=endpoint, aws_access_key_id=access_key, aws_secret_access_key=secret_key, region_name="ostraka")

def open_filesystem():
    return S3FileSystem(endpoint_override=endpoint, access_key=access_key, secret_key=secret_key, region="ostraka")

def run_job(index):
    try:
        open_filesystem().move("film/inbox/job.json", "film/done/job.json")
    except OSError as error:
        print(f"job {index}: {error}", flush=True)

open_filesystem().get_file_info("film/inbox/job.json")
for index in range(10):
    s3.put_object(Bucket="film", Key="inbox/job.json", Body=f"job {index}")
    if is_forked == "True":
        job = multiprocessing.get_context("fork").Process(target=run_job, args=(index,))
        job.start()
        job.join()
    else:
        run_job(index)
"""

require(PYTHON, ".tools/s3-clients is not installed")
with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    result = subprocess.run(
        [PYTHON, "-W", "ignore", "-c", PROGRAM, f"http://{s3.host}", s3.access_key, s3.secret_key, str(not IS_CONTROL)],
        capture_output=True,
        text=True,
        timeout=100,
    )
    require(result.returncode == 0, f"pyarrow: {result.stderr[-600:]}")
    failures = result.stdout.splitlines()
    print(result.stdout)
    check_promise(not failures, f"{len(failures)} of 10 sequential jobs failed without a fault: {failures[:1]}")
    print("all jobs succeeded")
