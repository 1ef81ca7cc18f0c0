# An open trusted what the kernel had cached

Found by an independent test of the mount, by a model.

**How it showed.**

| Script | Effect |
|---|---|
| `mount_open_after_listing_misses_append` | After `ls` and a colleague's append, `cat` omitted the line, and `sed -i` erased it |
| `mount_open_beside_stat_misses_append` | About 2% of opens missed an append while other processes called `stat` |
| `mount_open_follows_replaced_link` | After a listing, an open followed a link that had been replaced |
| `mount_bind_mounted_file_stays_stale` | Opens of a bind-mounted file never saw a later save |

**Cause.** An open took a lookup to have preceded it, and that lookup to have given the kernel the size. Neither holds. A listing, a bind mount and `/proc/self/fd` lead to a node without a lookup.
The reply to `OPEN` has no attributes, and the kernel drops those of a reply if another reply or an invalidation has overtaken it.

**Fix.** An open validates the name, the size and the pages.

- Each open reads its name itself. Only the kernel's repetition after `ESTALE` may use its lookup, because that provably belongs to the same system call.
- If the repetition arrives without a lookup, the node adopts the current version of its file, unless a handle still needs the earlier one.
- Once a node has adopted another mount's version, each open drops its pages, the first one also its attributes, and read-only handles use direct I/O, which ignores the kernel's size.
- The kernel caches no name of a link.

**Rejected.**

| Option | Reason |
|---|---|
| Only invalidate the attributes at each open | One opener's invalidation makes the kernel drop the size that another opener is fetching, whose read then ends early |
| Trust a lookup by the same thread just before | An open with `O_PATH`, a colleague's save and the reopening fit into any such interval |
| A new node for each append | A follower such as `tail -f` keeps the old node, which a rename on its mount would no longer move |

**Left.** Before Linux 6.6, a direct handle cannot be mapped, so only the invalidation applies there. It also is all that a writable handle gets. Its read can then end early if a further append arrives at that moment, and its save conflicts.

**Test.** `TestFiles`: `OpenAfterListingAndAppend`, `OpenBesideStat`, `OpenOfReplacedLink` and `OpenWithoutLookup`. Each failed before.

**Cost.** An open by an uncached name takes two quorum reads instead of one. `ls -l` takes one for each link. Reads of a file that another mount has appended to bypass the kernel's cache, but not the mount's.
