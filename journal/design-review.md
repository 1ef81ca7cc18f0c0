# Design review of the control plane, the command and the client

A reader who wrote none of the code read the Go files of `cmd/ostraka`, `client`, `test` (without `test/faults`), and of these packages: `controller`, `control`, `security`,
`placement`, `cluster`, `codec`, `dashboard`, `devcluster`, `monitoring`, `latency`, `admission`, `nodeserver`, `forward`, `sim` and `virtualtime`.
`deadcode`, staticcheck and a search for repeated lines covered more. Nothing here is a measurement.

## Changed

| Finding | Change |
|---|---|
| **Bug.** A put that was cancelled between its upload and its commit often left its fragments until the staging timeout. `requireBase` selects between a finished read and a cancelled context, and the second outcome skipped the abort. | `receiveBody` aborts the blob. `CancellationAfterUpload` failed first, with 7 aborts of 12. |
| No test enforced the layers, and their table lacked `netio`, `admission`, `sim` and `virtualtime`. No import pointed upward. | `test/layers` reads the table in `docs/architecture.md`. It also finds goroutines and clock reads in the state machines. depguard would have needed a second copy of the table. |
| Two parsers read `client.toml`, and three test programs repeated the connection to the controllers. | `client.LoadConfig` alone reads it, and `controltest.Connect` connects. |
| Six functions turned the ID of a node or gateway into an address and a TLS configuration. | `control.Client.ResolveNode` and `ResolveGateway`. |
| Written twice: the check of a connection's access key, the node's loop over map changes, and the commands' polling loop. | `forward.AuthenticatePeer`, `followMap` and `pollUntil`. |
| Files with several jobs: routes with authentication, secrets with file I/O, server flags with the profiler. `topology` had methods in three files. | Declarations moved. |
| `TestClientSkipsUnresponsiveController` tested nothing in half of its runs, because a client starts at a random address. Two tests had no assertion. | 16 clients connect, and the other two assert. |

The search for repeated lines found 187 pairs. One was real; the others were import blocks, tables of constants, similar declarations and generated code. Reading found the rest.

## Switches that are off by default

- `PutOptions.ComputeMD5` gives a large file the ETag that S3 tools verify. MD5 is sequential, so it limits an upload to one core's speed ([roofline.md](roofline.md)), and the fragments already have checksums.
- `Settings.LastWriterWins` lets overlapping writes to one path both succeed, as in S3. One of them is then lost without an error, which is what the conflict check exists to prevent.

## Left as it is

- `status --wait-healthy` has its own loop beside `Client.WaitUntilHealthy`, because it must also repeat `Open`.
- The simulator has its own `admitMember`: it models the controller, and does not import it.
- `security.ClientConfig` repeats four fields of `client.Config`, because `security` writes the first `client.toml` and is in a lower layer.
- Some end-to-end tests sleep, to show that nothing happens or to make two writes overlap. Without a hook in the product, they have no event to wait for.
- `kv.MemoryStore` and `rpc.Responder.Disconnect` have callers only in tests and the simulator.
