# Transport, wire format and fragment layout

Status: superseded in part by [versions.md](versions.md), for the negotiation of versions

A save sends 10 messages and an open 6, and an unbatched round trip costs 70 to 130 µs of CPU, against 2 µs for coding
4 KiB. So `internal/rpc` is built to share system calls and wake-ups among calls, and to notice a hung node early.

All figures are from one 32-core AMD EPYC VM that was **shared with other builds and tests** (load average 1 to 7).
Variants ran alternately, three times each, and every run is listed or included in a range. Differences below about 20% are noise.

## Wire format: internal/codec instead of protobuf

The starting design proposed protobuf. `experiments/wireformat` compares the two on the messages of a 4 KiB file, both
encoding into a reused buffer and both decoding without copying byte fields (`UnmarshalVTUnsafe`).

| Message | Format | Bytes | Encode, ns | Decode, ns | Allocations to decode |
|---|---|---|---|---|---|
| Accept | codec | 961 | 100-167 | 406-411 | 3 |
| | vtprotobuf | 978 | 122-124 | 575-658 | 7 |
| ReadReply | codec | 837 | 101-110 | 205-217 | 1 |
| | vtprotobuf | 843 | 64-75 | 218-236 | 2 |

**Speed does not decide it.** vtprotobuf encodes as fast or faster, codec decodes nested messages faster, and either is a few percent of the
cheapest call. We keep codec because it decodes into the comparable value types that the protocol uses (`Ballot`, `Head`), with no
conversion layer and no generator. The price is that it has no field tags: any change to a message needs a new wire version, and
a rolling upgrade across such a change must speak both. The version is in the ALPN name.

The `Codec` escaped to the heap on each pass. A `sync.Pool` removed 4 of the 7 allocations of an echo call, and 0 to 50 ns per pass,
which is not visible in the CPU time of a call.

## Cost of a call

`go test ./internal/rpc -run '^$' -bench 'Echo|Upload' -cpu 4`: mutual TLS on loopback, closed loop, both ends in one process.
The figures are µs of CPU for **both ends**, for a 1 KiB echo or the upload of one 256 KiB fragment. Each row below the first removes one measure.

| Variant | 1 in flight | 64 in flight | 640 in flight, 10 connections | Fragment |
|---|---|---|---|---|
| As committed | 108, 131, 110 | 17.0, 18.2, 13.9 | 9.1, 9.2, 8.5 | 635, 565, 582 |
| The client's writer does not yield first | 102, 111, 102 | 18.5, 18.3, 16.0 | **18.5, 18.2, 18.6** | 565, 506, 606 |
| No buffers below TLS | 109, 112, 100 | 16.5, 22.6, 18.2 | 10.1, 10.0, 9.9 | **858, 800, 827** |
| The server's reader never writes replies | 107, 149, 88 | 18.4, 20.3, 19.1 | 10.0, 9.2, 9.3 | 647, 703, 630 |
| No pool of Codecs | 112, 99, 111 | 15.7, 17.6, 19.4 | 10.4, 8.5, 8.6 | 633, 569, 580 |

- **Yielding before the write halves the cost once the cores are busy.** A goroutine that was just started runs next on its processor,
  so without the yield it writes one request at a time. The yield may cost a few µs when the process is idle.
- **Buffers below TLS** take 28% off a fragment, and raise one connection from 0.73 to 1.04 GB/s. `crypto/tls` makes one system call for
  each 16 KiB record, however large the `Write`. What remains of a fragment is kernel 38%, AES-GCM 33%, copies 12% and zeroing 4%.
- **Wrong guess:** that replying from the reader goroutine would clearly cut the CPU of a lone call. It cuts its latency (73-89 against
  82-101 µs) and perhaps 15% of the CPU at 64 in flight. A lone call remains at the machine's cost for an unbatched round trip.
- There is no `bufio.Reader` above TLS: the TLS connection already holds a decrypted record, so one would add a copy and idle memory.
- An echo allocates the two payloads and nothing else in this package. `crypto/tls` adds one small allocation for each read.
- Not tried: writing from inside `Call` when the connection is idle. It would save one wake-up, but callers hold locks and fan out to 10 nodes.

## Idle cost

An idle connection has a reader goroutine and one timer that fires every few minutes. It has no writer goroutine, none of our buffers and
no TCP keep-alive. `BenchmarkIdleConnection` shows 36 KB for both ends together, and 103 KB once large messages have passed in both directions,
because `crypto/tls` never shrinks its input buffer. A node with 200 peers and a connection in each direction therefore holds 7 to 20 MB.
A dial with its first call takes 1.6 ms, so an idle timeout below the period of regular traffic trades that memory for CPU.

Only the client knows that no request is in transit, so an idle server sends a drain frame and the client closes. No call fails.

## Timeouts and health

A timer for each call costs an allocation and two heap operations. A timer for each connection, at the 5 ms that stall detection needs, would
fire 120,000 times a second in a gateway with 600 peers. One monitor goroutine for each pool checks the connections that have calls pending, and exits when there is none.

| State | Rule | Reason |
|---|---|---|
| Stalled | Nothing received for one interval: ping. Nothing for a second one: slow. The interval is twice the median read, at least 5 ms | A server may hold a `Read` or a `Recover` on purpose, but answers a ping at once. Intervals are counted, so a pause of the caller is not blamed on its peers |
| Lagging | For 100 ms, every reply of one category takes over 4 times the pool's median and over 10 ms. Ends 1 s after the last such reply | A slow disk answers pings and cached reads promptly, so writes are compared only with writes |
| Down | A dial fails, a connection breaks, or nothing arrives for half of the call timeout. Demand redials after 50 to 250 ms | Calls fail at once, unless the failure is over 1 s old: otherwise a rare caller would always lose its first call to a peer that restarted long ago |

The hedge delay is twice the 95th percentile of reads from peers that are not slow, and at least twice the median of all reads.
Without the exclusion, one slow node of ten would set the percentile. Without the median, an overload in which every peer looks slow would leave the delay low.
These constants are reasoned and tested on a model of ten peers; they have not been tuned on a cluster.

The client sends nothing until the server's accept hook has admitted it. That adds a round trip to a dial, and in return a refusal always arrives and proves that no request was sent.

## Fragment layout

The SIMD kernels are 2.5 times quicker on a 4 KiB stripe when the shard is a multiple of 64 bytes, but stored padding would add 3% to
a 4 KiB file and 12% to a 1 KiB one. Each byte offset is coded independently, so `Encode` runs the kernel over padded shards in its
buffer and stores them unpadded: 10 x (683 + 16) = 6,990 bytes for 4 KiB.

| µs (one run) | 4 KiB | 64 KiB | 1.5 MiB |
|---|---|---|---|
| `EncodeInto`, with checksums | 1.7 | 6.0 | 169 |
| `Encode`, in a process with a tiny heap | 7.7 | 85 | 1,019 |
| `Decode`, all data shards / two missing | 0.3 / 3.1 | 2.0 / 5.3 | 76 / 101 |

Allocating the output costs several times the coding, so streams should reuse buffers through `EncodeInto`.
On GFNI processors the library allocates another 0.9 KB for each call.
