# With a revoked key, a mount of all allocations reported them as absent

Found by a run of CI.

**How it showed.** `TestKeys` failed once with `-race` on an overloaded machine: after the revocation, `stat` never got `EACCES`.

**Cause.** The lookup of an allocation turned each denial into `ENOENT`, to hide those without a grant. The test passed only if the revocation took effect while the kernel still cached that name, which is 1 s.

**Fix.** After a denial, the mount asks the controllers for the key's allocations. If they deny that too, the result is `EACCES`.

**Test.** `TestKeys` also looks up a name that is not cached.

**Cost.** One call to the controllers for each lookup of a name without a grant.
