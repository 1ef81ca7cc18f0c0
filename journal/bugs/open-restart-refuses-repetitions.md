# A gateway's orderly restart fails an SDK's repetitions

Status: fixed for a file in a directory that the same access key has renamed or restored; otherwise open

Found by an independent test, by a model. All three cases are costs of [a fix](repetition-of-lost-attempt.md), and so regressions. They refuse a write, and lose nothing.

**How it shows.** A gateway restarts in order, and a first attempt is refused by the kernel or gets a proxy's 502. Each repetition then gets 500 if the file is under 2 minutes old, and:

1. The same access key has renamed its directory (`s3_repetition_after_restart_refuses_own_file`).
2. The same access key has stored it, with a retention of 0 (the same script).
3. Another access key has stored it (`s3_rolling_restart_fails_sdk_calls`). The tester saw 3 of 3,249 and 1 of 19,729 calls fail behind nginx. That breaks the promise that a rolling restart fails no request.

**Cause.** No gateway knows the first attempt, and one has stopped, so only a file whose author is the caller may be replaced. The author is in the log.
In case 1 the entry names the directory and not the file, and in case 2 it is pruned. In case 3, an orderly stop counts as a loss of that gateway's memory, which it is.

**Fix of case 1.** `isOnlyAuthor` also matches changes of a prefix. So a directory's rename counts as a file's rename does, including the known issue of a change with the same access key during the call.
Another key's change of a prefix in the same batch, which was ignored, now protects the file. `TestRepetitionAfterOrderlyRestarts` renames a directory with each key.

| Option for cases 2 and 3 | Verdict |
|---|---|
| Take a file without a known author for the caller's | Not built. It would replace a colleague's save that no history retains |
| Keep the author with each file | Not built. It changes the stored format |
| Do not count an orderly stop | Not built. That gateway may have refused a first attempt, whose repetition would replace a save again |
| A stopping gateway hands its failed attempts to the others, or to its successor | The [handover](repetition-of-lost-attempt.md) exists now, but an orderly stop still counts. To end that is not tried: a starting gateway would have to know that its predecessor's attempts are with a running peer |

**Tests.** The first script, in `test/knownbugs/testdata`, and `testKnownBugRepetitionAfterARestartRefusesAColleaguesFile`, which omits the first attempt itself and has replaced the second script.
That script passed unless nginx answered a first attempt with 502, which takes a race with a closing connection: [2 of 9 runs of 45 s](../sdk-repetitions.md) had one.

**A fourth case.** A later tester, a model, got 500 for a client's own file after 16 renames in 2 minutes; 15 passed. That is the limit of [the search for its author](repetition-replaced-renamed-save.md). No fix was tried. Its test is `TestKnownBugRepetitionRefusesItsOwnFileAfterManyRenames`.
