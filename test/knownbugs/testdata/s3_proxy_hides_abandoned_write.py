"""A write that its client has abandoned behind a proxy must not replace that client's later save.

Steps: pause gateway 1. A PUT through a proxy to it times out, and the proxy keeps its own connection open. Save the key at gateway 0.
Resume gateway 1.
Expected: the key keeps the later save.
CONTROL=1 omits the proxy.
"""

import queue
import signal
import time
from collections.abc import Callable

from lib.harness import IS_CONTROL, check_promise, require, start_cluster
from lib.relay import start_relay

with start_cluster(gateways=2) as cluster:
    running_gateway, paused_gateway, statuses = cluster.create_s3_client(0), cluster.create_s3_client(1), queue.Queue()
    running_gateway.put("film")
    paused_gateway.put("film/scene", b"original")

    def record_status(_: object, send_body: Callable[[], int]) -> bool:
        statuses.put(send_body())
        return True

    with start_relay(paused_gateway.host, record_status) as relay_host:
        if not IS_CONTROL:
            paused_gateway.host = relay_host
        cluster.send_signal(signal.SIGSTOP, "gateway-1")
        time.sleep(0.2)  # all of its threads stop
        require(paused_gateway.send("PUT", "film/scene", b"draft", timeout=1)[0] == 0, "the paused gateway answered")
        running_gateway.put("film/scene", b"final")
        time.sleep(2)
        cluster.send_signal(signal.SIGCONT, "gateway-1")
        abandoned_status = time.sleep(3) if IS_CONTROL else statuses.get(timeout=30)
    status, content, _ = running_gateway.send("GET", "film/scene")
    require(status == 200, f"GET: status={status}")
    check_promise(content == b"final", f"the abandoned PUT replaced the later save, with status={abandoned_status}")
