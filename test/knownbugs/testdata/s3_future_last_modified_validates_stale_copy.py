"""A cached copy must not be validated after its object has changed. Release 0.1.0 could give it a Last-Modified in the future.

Steps: assume such a time, 5 s ahead, for the cached copy. Overwrite the object, which leaves no record of that time, as an earlier
release would. Then wait for that time, and send it as If-Modified-Since.
Expected: status 200.
CONTROL=1 sends the copy's ETag as If-None-Match.
"""

import time
from email.utils import formatdate

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    s3.put("film/scene", b"cached")
    cached_etag, cached_time = s3.send("HEAD", "film/scene")[2]["ETag"], time.time() + 5
    s3.put("film/scene", b"changed")
    time.sleep(max(0, cached_time + 1 - time.time()))
    headers = {"if-none-match": cached_etag} if IS_CONTROL else {"if-modified-since": formatdate(cached_time, usegmt=True)}
    status = s3.send("GET", "film/scene", headers=headers)[0]
    require(status in (200, 304), f"GET film/scene: {status=}")
    check_promise(status == 200, "the gateway answered 304 for a copy that was cached before the overwrite")
