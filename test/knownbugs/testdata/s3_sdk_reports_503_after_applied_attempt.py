"""An SDK must report 503, which means "not applied", only for a write that was not applied. Needs the AWS CLI.

Steps: a relay drops the response to the AWS CLI's first attempt, and 4 nodes are killed. The CLI repeats its request. Start the nodes.
Expected: the CLI reports another error than 503, or the object is absent.
CONTROL=1 sets AWS_MAX_ATTEMPTS=1.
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
            cluster.kill(0, 1, 2, 3)
        return len(statuses) > 1

    with start_relay(s3.host, drop_first_response) as relay_host:
        flags = [f"--endpoint-url=http://{relay_host}", "--bucket=film", "--key=scene", f"--body={source}"]
        result = run_client(cluster, AWS, "s3api", "put-object", *flags, **({"AWS_MAX_ATTEMPTS": "1"} if IS_CONTROL else {}))
    require(statuses[:1] == [200], f"statuses of the attempts: {statuses}")
    cluster.start(0, 1, 2, 3)
    cluster.wait_healthy()
    check_promise(
        b"(ServiceUnavailable)" not in result.stderr or s3.send("GET", "film/scene")[0] == 404,
        f"the AWS CLI reported ServiceUnavailable after attempts with statuses {statuses}, and the object exists",
    )
