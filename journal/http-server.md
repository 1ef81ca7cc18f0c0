# The gateway's HTTP server

Status: current

On GET 4 KiB, net/http took 16% of the gateway's CPU time outside the handler, and more inside it. Its 4 KiB buffer and its disconnect probe had each needed a workaround below it.
`internal/http1` replaces it. Figures are from the 32-core VM of `throughput.md`, in alternating runs of 2 s; CPU time is in µs for each operation.

## Options

| Option | Result |
|---|---|
| net/http, tuned further | Its header maps, context and background read cannot be turned off |
| fasthttp | **Not measured**: the module proxy refused one of its dependencies |
| Our own loop: about 850 lines, with chunked decoding and character classes from Go's libraries | Chosen. S3 needs little of HTTP: every response has a known length, and there is no HTTP/2 |

`experiments/httpservers` answers `get-4k` from memory, without authentication. That is the roofline of the exchange: **about 43 µs at both ends**, and the generator's 7 threads are the limit.

| Server | op/s | Server's CPU | One connection, one run: p50; server's CPU |
|---|---|---|---|
| net/http, without the two workarounds | 256,361; 243,771; 243,454 | 38; 40; 40 | 0.112 ms; 167 |
| `http1` | 281,424; 297,023; 300,231 | 23; 23; 22 | 0.093 ms; 44 |

## Whole cluster

Each row adds to the one above. The hypervisor withheld 0 to 5% of the CPU time in the first round and 4 to 14% in the others, so compare only the same position, and prefer CPU time.

| Change | GET 4 KiB, op/s | Gateway's CPU | Generator's CPU | Studio mix, op/s | Gateway's CPU |
|---|---|---|---|---|---|
| net/http | 86,662; 60,730; 56,268 | 105; 128; 130 | 42; 49; 49 | 28,145; 21,614; 21,436 | 214; 232; 237 |
| `http1` | 104,820; 65,700; 69,742 | 87; 107; 102 | 39; 44; 44 | 29,737; 22,236; 23,886 | 185; 215; 199 |
| Raw socket calls, and the changes of `small-requests.md` | 101,398; 68,074; 78,454 | 86; 103; 97 | 39; 45; 43 | | |
| Raw socket calls in the generator | 89,117; 59,212; 82,533 | 91; 108; 95 | 37; 42; 38 | 28,818; 22,282; 26,856 | 182; 202; 191 |

- The server saves about a sixth of the gateway's CPU time. The third row's gain is within the noise: raw calls matter to an idle process (`wake-ups.md`), which this load does not show.
- **The generator's change** saves 5 to 12% of its own CPU time. Its effect on throughput is unknown: the order of the last two rows followed the withheld time. Against the server from memory it changed nothing
  (281,424 against 280,948 op/s, 24 µs each). It applies to every store that the generator measures.
- **HTTPS.** crypto/tls writes each record of 16 KiB separately. Gathering a response's records into one raw write took GET 64 KiB from 56,309, 71,935 and 64,574 op/s to 75,860 and 84,716
  (the third run was cut off), and the gateway's CPU from 175, 137 and 152 to 130 and 116.

## Design

- **Strictness.** Whatever a proxy could frame differently is refused and closes the connection: both lengths, a repeated `Content-Length` or `Host`, a folded line, a bare LF, a space before the colon.
  A fuzz target requires that net/http parses every accepted header identically.
- **Names are lowercased once**, in the parser, because SigV4 and the stored attributes need that form. A request's header costs two allocations.
- **One deadline for each connection**, moved at most once a second, instead of two timer updates for each request. An idle connection wakes once a minute.
- **`100 Continue` is sent for an empty body too.** The first version omitted it, as net/http does. The AWS CLI's test over HTTP then passed in 68 s, and now does in 7.6 s, with one build of the CLI.
  The probable cause is that botocore keeps the early status for the connection's next response, and retries after its timeout of 60 s.
- **The price.** A connection holds 18 KiB of buffer instead of 8, so that a small PUT needs one read and no copy. A handler's context ends with its connection, and a disconnect shows only at the next read or write,
  now over HTTPS too: a long copy runs to its end. More than 256 header fields get a plain 431 instead of an S3 error document.

## Not built

- Skipping the read that returns `EAGAIN` after each response. Go's poller is edge-triggered and forgets readiness when a read begins, so a pipelined request could be missed. All waiting and reading is 5% of the gateway's CPU time.
- An event loop in the generator. Half of its time is in the kernel's socket calls, and the largest other items are signing (9%) and verifying (5%).
