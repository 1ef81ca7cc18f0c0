# The HTTP server of the gateway

net/http took 16% of the gateway's CPU time outside the handler on GET 4 KiB, so `internal/http1` replaces it.
