# A spread allocation with a full group refused large files

Found by an independent test, by a model: `spread_full_group_refuses_large_files`.

- **Class:** other promise. **Promises:** `auto` spreads when a member lacks space; docs/spreading.md says that a full group "still refuses small files".
- **Trigger:** plain use. The allocation's own group fills, and the admin sets `--placement spread`. By the code, other allocations that fill 4 of its members have the same effect.
- **Observed:** four data groups open on 10 empty nodes, but each put of 1 MiB exits with 1, `no space left`, for 30 s. No slot moves. 2 of 2 runs. With a half-full group it passes.
- **Cause:** `ChangeReserveRange` and `ChangePut` have `addsData`, whatever the location of their content. `dequeueSubmissions` (internal/replication/coordinator/chain.go) refuses the reservation if 4 members are low on space. `openRange` (internal/engine/spreading/placer.go) then avoids the healthy data group, and the upload falls back to the full one.

**Fix.** The coordinator no longer refuses the steps that store no fragment in the group: a reservation, a write whose content is all remote, and the creation and completion of a multipart upload. It refuses them once four members are down to their last reserve, which wire version 4 reports.

**Test.** `TestFullGroupTakesSavesWhoseContentIsSpread`.

**Cost.** The records of such saves use up to one reserve of the full members. In a full allocation that is not spread, the first part of a multipart upload is now refused instead of its creation.

The first version left the refusal to the members. An independent test, by a model, showed with `spread_saves_on_full_group_end_unknown` that up to 80 saves then had an unknown outcome, because six members had accepted them.
