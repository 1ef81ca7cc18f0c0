# An admin raises the cluster version

Status: current

## Problem

The controllers raised the version within a second after the last process supported it. That was harmless while clients of the previous release kept working.
Version 5 refuses them, because clients coordinate, and their recovery does not know its rules. So the restart of the last node would have failed every mount that was not upgraded yet, and ended the way back at a moment that nobody chose.

## Options

| Question | Options | Choice |
|---|---|---|
| Which raises need the command | Only those that refuse clients; all | All. One rule, and an operator can try a release for days and still return |
| How a new cluster is recognized | It has no group yet; it is at the lowest version; a flag from the first write | The flag, which a recovery clears. A first allocation can precede the raise, and an upgraded cluster can be empty |
| Who knows the old clients | The nodes; the controllers, by recent requests; the controllers, by open connections | Open connections at the controllers. Every running client holds a long poll there, an idle one may have no connection to a node, and a client that was just stopped must not delay the command |
| What `--force` overrides | Every check; only that of the clients | Only that. A node that is locked out may hold data, and `nodes remove` exists for a lost one |

The command waits until the leader has led for 2 s, twice the longest backoff of release 0.2.0, so that its clients have reconnected after a restart of all controllers.
It is acknowledged once as many nodes have synced the version as for a new key. The delay of 3 s after a recovery is gone with the automatic raise.

A cluster that begins with one process of an earlier release takes that release's version, and is then no longer new. Otherwise the upgrade of that process, months later, would raise the version without the command.

## Checked

`TestRollingUpgradeFromARelease`, with the binary of 0.2.0, under saves from both releases: all 15 processes were upgraded, all returned to 0.2.0, and all were upgraded again, without a failed request.
The command then named a running `ostraka watch` of 0.2.0, and after `--force` that release's CLI was told to upgrade.

## Limits

- A script that runs the old CLI once an hour is not connected, and so is not named.
- A new cluster whose controllers lose their state before its tenth node registers is no longer new. The status then asks for the command.
- A controller of 0.2.0 does not know the request, so the CLI first reads the controllers' releases from the status.
