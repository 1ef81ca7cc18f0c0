# Following the docs as a first-time user

Status: record

The problem: the docs were written by those who wrote the code, and the tests start processes with correct arguments. So a model that had not read
the source followed the docs with an empty `HOME`, made about 200 calls, many of them deliberate mistakes, and judged whether each message names the cause.

## What was run

| Path | Method | Result |
|---|---|---|
| README | A fresh clone, with `--port-base` added | Works as written |
| `go install .../cmd/ostraka@latest` | A `file://` GOPROXY with `git archive` as v0.1.0, and an empty module cache | Works, and prints v0.1.0. Not tried against the public proxy |
| Go client | Another module, with the example of go-client.md and the six of example_test.go | All run. It gains 7 indirect requirements, and neither etcd nor Pebble |
| deployment.md | Each unit's command and variables: 3 controllers, 12 nodes in 4 domains and an HTTPS gateway, on 127.0.7.x | Works. `systemd-analyze verify` (252) has no warning. The units were not started under systemd, and `useradd` and `install` were not run |
| cli.md | Every command. A drain and a removal only up to their refusal, because the cluster had 10 nodes | See below |
| s3.md | The settings for the AWS CLI, boto3, rclone, restic and s5cmd; presigned URLs; a save through each mount | Work as written |
| monitoring.md | Prometheus scraped 14 processes, with the six alerts as rules | Every listed metric exists, and every rule evaluates |
| client.toml | 24 variants of encoding and layout | 18 give the same result, and 6 a message that names the cause |

## What was fixed

**A second controller on a data directory in use.** Under the same name, it logged nothing and ignored SIGTERM. Under another name, it took the
directory for lost state, and recorded that in the position file of the *running* controller. One edited copy of a command line is enough for either.
A node was safe, because it takes its store's lock first; etcd's locks come after the controller's own writes. The controller now locks the directory before it writes.
A lock in the shared command code was the alternative, but it would lock a node twice, and would not protect callers of `controller.Run`.

| Mistake | Before | Now |
|---|---|---|
| `--controllers "a:1, b:1"` | `cluster init` succeeded, and wrote the space into client.toml | Refused, with the address quoted. `--peers` is checked too |
| A join token with a byte order mark | "malformed", although the TOML files could have one | Accepted |
| client.toml as `--secrets-file` | "format_version is 0, expected 1" | Says that it is the wrong file |
| Any command on a stopped cluster, `status` included | Recommended `ostraka status` | Recommends checking the controllers and the configuration, or `dev up` |
| `put a b film/` | "accepts 2 arg(s), received 3" | Also prints the usage line |
| `cp a.txt film/`, `get a.txt .` | "a.txt is a directory; use -r" | Says that it names an allocation, and mentions `put` |
| Ctrl-C in `get` | "context canceled" | Also says that the command was interrupted |
| `allocation lst`, `--version` | Unknown | Suggests `list`; prints the version |
| `LoadConfig` with `OSTRAKA_CONFIG` unset | "open : no such file or directory" | Says that the path is empty |
| `status` without allocations | A domain "holds up to 0" members | The line is omitted |
| Comparing `Node.State` in another module | Its type and constants were internal, as were nine other types | Aliases, and a test that walks the API for any without one |

The docs changed where they were wrong or silent: the gateway was started before its certificate was installed, the Go example needs an allocation,
and `--json` does not make `repair pause` print a value.

## Wrong guesses

- That `producer | ostraka put -` stores a truncated file on Ctrl-C, because the producer's exit is an end of file. None of 8 runs did: `put` has no handler for the signal, and ends with the producer.
- That a node with a foreign join token or a duplicate name hangs silently. The first probe stopped it after 4 s, and the warning with the cause comes after 5 s.

## Left as it is

- `client.OpenEmbedded` takes internal types. Only the gateway and the dashboard call it, and hiding it needs either a function variable in an internal package or a wrapper around the whole client. [engine.md](engine.md) found a third way.
- A foreground `dev up` on a running cluster adopts it, so its Ctrl-C stops all processes. No data is lost, and cli.md says so.
- A duration has no `d` unit. The message names the unit, and cli.md gives a week as `168h`.
- A gateway obtains its cluster certificate before it reads `--tls-cert`. After a wrong path, it keeps that identity for its next start.
