"""A healthy status means that users can save and open. No process of the cluster tests their path to a gateway. Needs nft.

Steps: in a private network namespace, reject all connections to the S3 port of the only gateway.
Expected: the status is not healthy.
CONTROL=1 rejects no connection.
"""

import os
import shutil
import subprocess
import sys

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.processes import get_status

require(shutil.which("nft") and shutil.which("ip"), "nft or ip is not installed")
if "IN_NETWORK_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NETWORK_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    cluster.wait_healthy()
    rule = "" if IS_CONTROL else f"tcp dport {s3.host.rpartition(':')[2]} reject with tcp reset;"
    ruleset = f"table inet firewall {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"
    require(subprocess.run(["nft", ruleset]).returncode == 0, f"nft refused {ruleset=}")
    is_saved = s3.send("PUT", "film/scene", b"content")[0] == 200
    check_promise(is_saved or get_status(cluster).get("health") != "healthy", "the status is healthy, and the S3 port refuses connections")
