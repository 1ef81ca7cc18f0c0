# The cost of a lone request

## The problem

The studio's clients are mostly idle, so nearly each request arrives alone on its connection. A read cost the nodes 3 ms of CPU and 53 context switches, of which the handlers were a quarter.

Half of it was one timer. A connection set a timer of 100 ms for each handler, to send a notice if that handler was slow. Setting a timer of the Go runtime wakes the thread in the network poller, and its expiry later wakes the process, and the runtime's monitor thread, for nothing.

## Options

| Option | Verdict |
|---|---|
| Stop the timer after the handler | Not built. The poller has already been woken, and keeps the earlier deadline |
| One ticker for each server, while it has had a recent request | Not built. It wakes a lightly loaded node 10 times a second, which is a third of the wake-ups that it saves at 30 requests a second |
| No timer for small requests | Not built. A small read can wait for a replica's lock for seconds, and its client would then replace the connection |
| One `timerfd` for each server, set and stopped by raw system calls | Chosen. The runtime does not know of it, so a handler that ends in time wakes nothing. A busy server leaves it set |
