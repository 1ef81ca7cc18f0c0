"""An atomic upload of small files puts them in data groups, and is refused far below the limits on a batch.

Steps: on 11 nodes, run `put -r --atomic` with 70,000 files of 1,000 bytes and paths of up to 7 bytes, to a spread allocation.

Expected (docs/limits.md: 100,000 files and 16 MiB, of which this takes 15 MB; docs/spreading.md: small files stay in the
allocation's own group): the upload succeeds, and no byte is in another group.
CONTROL=1 keeps the placement `single`.
"""

import os

from lib.harness import IS_CONTROL, check_promise, start_cluster
from lib.spread_groups import enable_spreading, read_json

FILE_COUNT = 70_000

with start_cluster(nodes=11) as cluster:
    cluster.require_cli("allocation", "create", "film")
    if not IS_CONTROL:
        enable_spreading(cluster, "film")
    tree = cluster.directory.parent / "tree"
    tree.mkdir()
    for index in range(FILE_COUNT):
        (tree / f"{index:x}").write_bytes(os.urandom(1000))
    result = cluster.run_cli("put", "-r", "--atomic", "--no-record", tree, "film/t")
    check_promise(
        result.returncode == 0, f"put -r --atomic of {FILE_COUNT} files: exit code={result.returncode}: {result.stderr.decode().strip()}"
    )
    spread_bytes = read_json(cluster, "stat", "film").get("spread_bytes", 0)
    check_promise(spread_bytes == 0, f"{spread_bytes // 1000} files of 1,000 bytes are in data groups")
