# Splitting the controller

Status: current

## Problem

`controlplane/server` had 90 files and 11,300 lines around one type with 114 methods. No test could run the recovery without etcd and TLS, so each scenario took seconds, and was written one by one.

## Options

| Question | Options | Choice |
|---|---|---|
| How to move the code | By file; by declaration | By declaration, with a throw-away program on `go/types`. Most files mixed a handler, a transaction and a finding. The program exported what crossed a boundary, and listed each reference against the order of the packages: two in the first plan. |
| Where rules live | Methods of the state; functions of the owning package | Functions. `state` only stores, so a rule cannot be called from below its package. |
| Purity | Events and effects; functions on a transaction | Functions on a transaction, which already collects the effects. It also carries the time and the random source. |

`recovery` and `membership` are not in the layer of the other state machines, because their records are types of `api`, which also has the HTTP client. `test/layers` checks all the same that they read no clock and start no goroutine.

## Cost

Tests that start controllers stay in `server`, and some use steps of `etcdmember` directly. About 30 of its names are exported only for them.
