"""A save through s3fs must succeed. Gateways refuse all writes of release 1.90, whose wrong uploads equal its correct ones.

Steps: send a PutObject with the User-Agent of s3fs 1.90.
Expected: status 200.
CONTROL=1 sends that of 1.97.
"""

from lib.harness import IS_CONTROL, check_promise, start_cluster

RELEASE = "1.97" if IS_CONTROL else "1.90"

with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    s3.put("film/scene", b"first")
    headers = {"user-agent": f"s3fs/{RELEASE} (commit hash unknown; GnuTLS(gcrypt))"}
    status = s3.send("PUT", "film/scene", b"second", headers=headers)[0]
    check_promise(status == 200, f"a save by s3fs {RELEASE} got status {status}")
