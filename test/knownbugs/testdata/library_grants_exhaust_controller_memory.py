"""Each `key grant` on a key with many grants keeps a copy of the whole key in the memory of every controller.

1. Create 10,000 allocations, and a key with grants on 9,750 of them. The limit is 10,000 grants.
2. Grant the other 250 with one `ostraka key grant` each, as a script does for each new project.

Expected: 250 grants, which are 30 KiB of state, raise no controller's anonymous memory by 200 MiB.
CONTROL=1 gives the same 250 grants to a key without other grants.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import IS_CONTROL, Cluster, check_promise, require, start_cluster

ALLOCATIONS = [f"project-{index:04d}" for index in range(10000)]
GRANT_COUNT = 250


def read_memory_mib(cluster: Cluster) -> list[int]:
    statuses = [Path(f"/proc/{cluster.get_process(f'controller-{index}')['pid']}/status").read_text() for index in range(3)]
    return [int(re.search(r"RssAnon:\s+(\d+)", status)[1]) // 1024 for status in statuses]


def create_key(cluster: Cluster, *arguments: str) -> str:
    return json.loads(cluster.require_cli("key", "create", *arguments, "--history", "--json"))["access_key"]


with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    with ThreadPoolExecutor(16) as pool:
        require(set(pool.map(lambda name: s3.send("PUT", name)[0], ALLOCATIONS)) == {200}, "CreateBucket failed")
    large_key = create_key(cluster, "render-farm", "--write", ",".join(ALLOCATIONS[GRANT_COUNT:]))
    small_key = create_key(cluster, "editor")
    before = read_memory_mib(cluster)
    for name in ALLOCATIONS[:GRANT_COUNT]:
        cluster.require_cli("key", "grant", small_key if IS_CONTROL else large_key, "--write", name)
    after = read_memory_mib(cluster)
    print(f"anonymous memory in MiB: before={before}, after={after}")
    growth = max(end - start for start, end in zip(before, after, strict=False))
    check_promise(growth < 200, f"{GRANT_COUNT} grants raised a controller's memory by {growth} MiB")
