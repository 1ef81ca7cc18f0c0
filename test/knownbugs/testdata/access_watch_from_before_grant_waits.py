"""`watch --since` must fail at once if the key may not read the changes after that version.

Steps:
1. Save two files, and then create a key with a read grant, which does not reach the earlier versions.
2. Watch from the version between the two saves with that key. CONTROL=1 first saves a third file.

Expected: exit code 6 within TIMEOUT s.
"""

import json
import subprocess

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

TIMEOUT = 3
EXIT_PRUNED = 6

with start_cluster() as cluster:
    config = str(cluster.directory.parent / "reader.toml")
    cluster.require_cli("allocation", "create", "film")
    version = json.loads(cluster.require_cli("put", "-", "film/first", "--json", stdin=b"content"))["version"]
    cluster.require_cli("put", "-", "film/second", stdin=b"content")
    cluster.require_cli("key", "create", "reader", "--read", "film", "--output", config)
    if IS_CONTROL:
        cluster.require_cli("put", "-", "film/third", stdin=b"content")
    command = [cluster.binary, "watch", "film", "--since", str(version), "--config", config]
    try:
        result = subprocess.run(command, capture_output=True, timeout=TIMEOUT)
    except subprocess.TimeoutExpired:
        result = None
    check_promise(result, f"watch --since {version} still runs after {TIMEOUT} s")
    require(result.returncode == EXIT_PRUNED, f"watch: exit code={result.returncode}: {result.stderr}")
