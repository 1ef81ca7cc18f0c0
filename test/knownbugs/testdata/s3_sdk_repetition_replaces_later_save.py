"""An SDK's repetition of an applied PutObject must not replace a later save. Needs the AWS CLI.

Steps: a relay drops the response to the AWS CLI's first attempt. Another client reads the object, and saves an edit.
The CLI repeats its request.
Expected: the key keeps the edit.
CONTROL=1 adds `--if-none-match '*'`.
"""

from collections.abc import Callable

from lib.clients import find_client, run_client
from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.relay import start_relay

AWS = find_client("aws")
with start_cluster() as cluster:
    s3, source, statuses = cluster.create_s3_client(), cluster.directory.parent / "scene", []
    s3.put("film")
    source.write_bytes(b"draft")

    def drop_first_response(_: object, send_body: Callable[[], int]) -> bool:
        statuses.append(send_body())
        if len(statuses) == 1:
            s3.put("film/scene", s3.send("GET", "film/scene")[1] + b", edited")
        return len(statuses) > 1

    with start_relay(s3.host, drop_first_response) as relay_host:
        flags = ["--bucket=film", "--key=scene", f"--body={source}", *(["--if-none-match=*"] if IS_CONTROL else [])]
        result = run_client(cluster, AWS, "s3api", "put-object", f"--endpoint-url=http://{relay_host}", *flags)
    status, content, _ = s3.send("GET", "film/scene")
    require(len(statuses) > 1 and statuses[0] == status == 200, f"statuses of the attempts: {statuses}; of the GET: {status}")
    check_promise(content == b"draft, edited", f"attempts with statuses {statuses} replaced the edit; exit code={result.returncode}")
