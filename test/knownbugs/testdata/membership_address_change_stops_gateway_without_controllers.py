"""A restart of one node at another address must not stop a gateway that reaches the other nine members.

Steps: a gateway that has used an allocation loses its link to the controllers (a TCP proxy closes). It still reaches all nodes.
node-0 is killed, and starts on its own disk with another port. No member changes.
Expected: GET and PUT through the gateway succeed.
CONTROL=1 restarts node-0 at its previous address.
"""

import contextlib
import socket
import threading
import time
import urllib.request

from lib.harness import IS_CONTROL, PORT_BASE, Cluster, check_promise, start_cluster
from lib.processes import restart_nodes, wait_for_nodes


class Proxy:
    def __init__(self, port: int, target: str) -> None:
        self.address, self.target = f"127.0.0.1:{port}", target
        self.sockets: list[socket.socket] = [socket.create_server(("127.0.0.1", port))]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self.sockets[0].accept()[0]
                try:
                    pair = [client, socket.create_connection(("127.0.0.1", int(self.target.split(":")[1])))]
                except OSError:
                    client.close()
                    continue
                self.sockets += pair
                for arguments in (pair, pair[::-1]):
                    threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def find_leader_address(cluster: Cluster) -> str:
    controllers = [process for process in cluster.read_manifest()["processes"] if process.get("role") == "controller"]
    return next(
        process["address"]
        for process in controllers
        if b"\nostraka_controller_leader 1" in urllib.request.urlopen(f"http://{process['metrics_address']}/metrics").read()
    )


with start_cluster() as cluster:
    proxy = Proxy(PORT_BASE + 50, find_leader_address(cluster))
    restart_nodes(cluster, {"gateway-0": {"controllers": proxy.address}})
    s3 = cluster.create_s3_client()
    s3.put("film")
    s3.put("film/scene", b"original")
    cluster.wait_healthy(60)
    proxy.close()
    s3.put("film/scene", b"revision")

    address = f"127.0.0.1:{PORT_BASE + 80}"
    restart_nodes(cluster, {0: {} if IS_CONTROL else {"listen": address, "advertise": address}})
    time.sleep(4)
    wait_for_nodes(cluster, 10)
    responses = [s3.send("GET", "film/scene"), s3.send("PUT", "film/other", b"content")]
    check_promise(all(response[0] == 200 for response in responses), f"GET and PUT returned {[response[:2] for response in responses]}")
    print("OK")
