"""A put past the total quota is uploaded in full before it is refused, also with a declared size of 64 MiB.

Steps: give an allocation a total quota of 1 MiB, store a file of 64 MiB with `put`, and count the fragments that node-0 receives.

Expected (docs/limits.md: for "its quotas", such a put "is refused before its upload"): no fragment is sent.
CONTROL=1 sets --quota instead.
"""

import os
import re
import urllib.request

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

with start_cluster() as cluster:
    local_file = cluster.directory.parent / "large.bin"
    local_file.write_bytes(os.urandom(64 << 20))
    cluster.require_cli("allocation", "create", "film")
    cluster.require_cli("allocation", "set", "film", "--quota" if IS_CONTROL else "--total-quota", "1MiB")
    result = cluster.run_cli("put", local_file, "film/large.bin")
    require(b"quota" in result.stderr, f"the put was not refused for the quota: {result.stderr}")
    metrics = urllib.request.urlopen(f"http://{cluster.get_process(0)['metrics_address']}/metrics").read().decode()
    fragment_count = int(re.search(r'"stage"} (\d+)', metrics)[1])
    check_promise(fragment_count == 0, f"node-0 received {fragment_count} fragments before the refusal: {result.stderr.decode().strip()}")
