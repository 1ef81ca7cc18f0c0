"""Of two commands `mv --if-absent` to one name, only one may succeed.

Steps:
1. Store a file and a directory.
2. Move both to one name at once (one after the other with CONTROL=1). Repeat that up to ROUND_COUNT times.

Expected: one of each pair exits with 3.
"""

from concurrent.futures import ThreadPoolExecutor

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

ROUND_COUNT = 30

with start_cluster() as cluster, ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
    s3 = cluster.create_s3_client()
    s3.put("film")
    for index in range(ROUND_COUNT):
        s3.put(f"film/{index}/file")
        s3.put(f"film/{index}/directory/frame")
        moves = [
            pool.submit(cluster.run_cli, "mv", "--if-absent", f"film/{index}/{source}", f"film/{index}/target")
            for source in ("file", "directory")
        ]
        exit_codes = sorted(move.result().returncode for move in moves)
        require(set(exit_codes) <= {0, 3}, f"round {index}: exit codes={exit_codes}")
        check_promise(exit_codes != [0, 0], f"round {index}: both moves succeeded, so the target is a file and a directory")
