"""300 stalled downloads must use at most 1 MiB of the gateway's memory each, beyond 256 MiB.

Each holds a whole stripe until its stall is noticed, and that memory stays resident until the gateway is idle.
Steps: start the downloads at once, read 1,000 bytes of each, and wait for 3 s.
CONTROL=1 downloads only those 1,000 bytes.
"""

import http.client
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

DOWNLOAD_COUNT = 300
HEADERS = {"range": "bytes=0-999"} if IS_CONTROL else {}

with start_cluster() as cluster:
    s3, responses, read_response = cluster.create_s3_client(), [], http.client.HTTPResponse.read
    s3.put("film")
    s3.put("film/clip", os.urandom(60 << 20))
    http.client.HTTPConnection.close = lambda _: None
    http.client.HTTPResponse.read = lambda response: responses.append(response) or read_response(response, 1000)
    with ThreadPoolExecutor(DOWNLOAD_COUNT) as executor:
        statuses = set(executor.map(lambda _: s3.send("GET", "film/clip", headers=HEADERS)[0], range(DOWNLOAD_COUNT)))
    require(statuses <= {200, 206}, f"statuses={statuses}")
    time.sleep(3)
    page_count = int(Path(f"/proc/{cluster.get_process('gateway-0')['pid']}/statm").read_text().split()[1])
    resident_mib = page_count * os.sysconf("SC_PAGE_SIZE") >> 20
    check_promise(resident_mib <= 256 + DOWNLOAD_COUNT, f"{resident_mib} MiB for {DOWNLOAD_COUNT} stalled downloads")
