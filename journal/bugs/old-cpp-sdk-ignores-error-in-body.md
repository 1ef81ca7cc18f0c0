# An old pyarrow's move deleted a source that it had not copied

Found by a model's test of the [earlier header](pyarrow-copy-first-stripe.md), which caused it for a copy's first stripe.

**Symptom.** With two of a file's seven holders down, `move` between buckets in pyarrow 8.0.1 succeeded, deleted the source, and created no target. A conflict also looked like a success.

**Cause.** The gateway sent status 200 after 1 s to every SDK for C++. Release 1.8.186 does not look for an error in that body. Releases 1.10.57 and 1.11.329 do, and 1.9 was not measured.

**Fix.** Releases before 1.10 get no status before the outcome is known, for copies, parts and completions.

**Test.** `TestOldSDKForCppGetsItsErrorInTheStatus` fails without the fix. With it, the real client's move fails, and the source remains.

**Cost.** Those releases end a request after 3 s of silence, so their longer copies fail. That is a known issue, and the changelog has the upgrade step.
