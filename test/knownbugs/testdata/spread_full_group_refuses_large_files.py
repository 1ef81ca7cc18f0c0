"""`--placement spread` does not let an allocation with a full group save large files, although its data groups are empty.

Steps:
1. On 20 nodes of 64 MiB, store files in one allocation until saves of 200 KiB fail for lack of space.
2. Set `--placement spread`, and wait until a data group has at least 7 members with space.
3. Store a file of 1 MiB, for up to 30 s.

Expected (docs/spreading.md: a full group "still refuses small files", and larger ones go to data groups): the save succeeds.
CONTROL=1 stops step 1 at half of the group's capacity.
"""

import os
import time

from lib.harness import IS_CONTROL, check_promise, require, start_cluster, wait_until
from lib.spread_groups import enable_spreading, list_members, read_json, set_node_options

MIB = 1 << 20
set_node_options(capacity="64MiB")

with start_cluster(nodes=20) as cluster:
    cluster.require_cli("allocation", "create", "film")
    content = os.urandom(4 * MIB)
    for index in range(35 if IS_CONTROL else 150):
        result = cluster.run_cli("put", "-", f"film/shot-{index}", stdin=content)
        if result.returncode != 0:
            break
    # Small files take the space that the refused upload has freed.
    refusal_count = 0
    for index in range(0 if IS_CONTROL else 200):
        result = cluster.run_cli("put", "-", f"film/note-{index}", stdin=content[: 200 << 10])
        refusal_count = refusal_count + 1 if b"no space" in result.stderr else 0
        if refusal_count == 5:
            break
        time.sleep(refusal_count)
    require(IS_CONTROL or refusal_count == 5, f"the group did not become full: {result.stderr}")
    enable_spreading(cluster, "film")

    def count_members_with_space():
        free_nodes = {node["name"] for node in read_json(cluster, "nodes", "list") if node["available_bytes"] > 24 * MIB}
        return max(len(free_nodes.intersection(members)) for members in list_members(cluster, "film")[1].values())

    wait_until(lambda: count_members_with_space() >= 7, 30, "a data group with space")
    deadline = time.monotonic() + 30
    while (result := cluster.run_cli("put", "-", "film/large", stdin=content[:MIB])).returncode != 0 and time.monotonic() < deadline:
        time.sleep(1)
    print(cluster.run_cli("nodes", "list").stdout.decode())
    check_promise(
        result.returncode == 0,
        f"a put of 1 MiB fails while a data group has {count_members_with_space()} members "
        f"with space: exit code={result.returncode}: {result.stderr.decode().strip()}",
    )
