"""A loopback relay between an S3 client and a gateway."""

import contextlib
import http.client
import http.server
import threading
from collections.abc import Callable, Iterator

from lib.harness import PORT_BASE

# An interceptor gets the request, and a function that sends its body and returns the gateway's status.
# It must call that function. If it returns False, the relay closes the client's connection without a response.
Interceptor = Callable[[http.server.BaseHTTPRequestHandler, Callable[[], int]], bool]


@contextlib.contextmanager
def start_relay(gateway_host: str, intercept: Interceptor) -> Iterator[str]:
    """Yield the relay's host and port. It forwards each header at once, and keeps that connection if the client closes its own."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            body, responses = self.rfile.read(int(self.headers.get("content-length", 0))), []
            with contextlib.closing(http.client.HTTPConnection(gateway_host, timeout=60)) as connection:
                connection.putrequest(self.command, self.path, skip_host=True, skip_accept_encoding=True)
                for name, value in self.headers.items():
                    connection.putheader(name, value)
                connection.endheaders()

                def send_body() -> int:
                    connection.send(body)
                    responses.append(connection.getresponse())
                    return responses[0].status

                if not intercept(self, send_body):
                    self.close_connection = True
                    return
                with contextlib.suppress(ConnectionError):
                    self.send_response_only(responses[0].status)
                    for name, value in responses[0].getheaders():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(responses[0].read())

    for method in ("GET", "HEAD", "PUT", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.forward_request)
    with http.server.ThreadingHTTPServer(("127.0.0.1", PORT_BASE + 190), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
