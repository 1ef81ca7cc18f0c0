"""Uniform overwrites of a data set that fills 75% of each node: no save is refused."""

import json

from lib.harness import check_promise, require, start_cluster
from lib.processes import restart_nodes

with start_cluster() as cluster:
    restart_nodes(cluster, {index: {"capacity": "256MiB"} for index in range(10)})
    cluster.wait_healthy()
    result = cluster.run_cli(
        "bench",
        "--json",
        "--allocations",
        12,
        "--paths",
        1500,
        "--zipf",
        0,
        "--retention",
        "1s",
        "--mix",
        "put=1",
        "--min-size",
        "64KiB",
        "--median-size",
        "64KiB",
        "--max-size",
        "64KiB",
        "--rate",
        300,
        "--warm-up",
        "0s",
        "--duration",
        "40s",
        "--timeout",
        "2s",
    )
    require(result.stdout, f"bench failed: {result.stderr[-120:]}")
    puts = json.loads(result.stdout)["total"]["operations"]["put"]
    figure = f"{puts['error_count']} of {puts['count']} saves refused"
    check_promise(puts["error_count"] == 0, figure)
    print(figure)
