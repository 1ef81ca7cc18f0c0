# Roles, patterns, prefixes and expiry

Status: current

## Problem

A farm that uses all projects needed an admin key, each person needed a key with its own grants, and a vendor got a whole project for good.
No check may add a round to a save or an open, or 3% to their CPU. Commit 656c6375 had roles, prefixes and expiry, but no patterns, and predates the fixes to the recovery of the controllers.

## Options

These were compared by arithmetic, for 30,000 keys, 80,000 allocations, 600 nodes and about 100 bytes for a grant. Only the chosen design was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where a role is stored | As a key's record without a secret. So it shares the nodes' sealed copy, the recorders of a revocation and the recovery | Its own table, which needs each of those a second time |
| Who combines a key with its roles | Each process, for each request, from one cache | The controllers, as in that commit. A role with 1,000 grants then takes 3 GB in a gateway, and its change makes every node fetch each of its keys again. That design also needed a list of dependencies, and a controller at a role's expiry |
| Who matches a pattern | Each process. A node looks up an allocation's name, or that of its owner, once | The controllers expand it: 8 MB for each farm key in a gateway, and 130 KB on each node |
| The oldest version under a pattern | The admin's client reads the version of each match, as for a grant by name. Later allocations have higher serials, and need no entry | The time of the grant. It needs no list, but would let a writer's clock decide what is readable |
| Over 10,000 matches | The pattern needs `--history` | A longer list. Every node stores the record, and downloads it again at each change |
| Where a prefix is stored | In its own list, so that code which ignores prefixes denies | A field in `Key.Grants` alone, where such code would grant the whole allocation |
| Where the gateway checks | In `authorizeRoute`. The zero permission denies, and the zero `Scope` needs the whole allocation | In each route, where a new call would be open by default |
| A listing above the prefix | Denied | Filtered: pages and continuation tokens could reveal other names |
| Who enforces an expiry | Each process, by its clock | A revocation by the controllers: the key would outlive its expiry during their outage |

## What the port had to add

- **A role shares the cache of keys, and has an empty secret.** A request that is signed with a role's ID would pass, so each lookup of a key refuses such an ID. A mutant removes that check.
- **A deleted role is an empty record, and no error.** Errors are not cached, so each request of its keys would have asked the controllers.
- **A recovery that knows only that a record has lost access** withdraws its prefixes, patterns and roles too. An admin key has no grants to withdraw, and would have outlived its expiry, so it expires at once until its shard arrives.
- **A controller of release 0.2.0 ignores unknown fields,** and would store a vendor's key without its expiry. So the client checks the cluster version too.
- **A mistyped pattern in `--remove`** is an error. The record keeps the patterns that its last change removed, so that a repetition still succeeds.

## Cost

`BenchmarkCheckOfANode` times the two checks that a node makes for a request. They take 0.11 µs for a grant by name, and 0.94 µs for a key with an expiry, a role and a pattern (the best of 30 runs on a busy machine).
An operation of the studio mix makes about 12 requests, and costs the nodes [2.4 ms](time-at-full-size-with-homes.md), so that adds 0.4% by arithmetic.
No request is added while the caches are warm. `TestChangeOfARoleCostsOneLookupForAllItsKeys` holds the count of lookups.

## What stands in the way

- A prefix works only through S3, because a native client coordinates writes and sees its allocation's other batches.
- A change of a role wakes each connected client that has it, and resends that client's small map.
- A listing of allocations for a key with a pattern scans the catalog.
