# A new file at a lost file's former path releases its last readable version

Status: open. Found by an independent test, by a model: `prune_new_file_at_former_path_releases_lost_files_version`. Its expected-failure test is `TestKnownBugNewFileAtTheFormerPathOfALostFileReleasesItsEarlierVersion`.

A file had a readable version and a lost one. Its directory was renamed, and an unrelated file was stored at its path. After the retention, the readable version was released.

**Cause.** `findSuccessor` judges a path by its current file, or else by its last one. [The rule for renames](rename-released-readable-version.md) sees no rename between a kept file and that one.

**An attempt, not merged.** The collector also read the path's first 17 superseded files from the first kept one, and took each for a moved file if it shared a blob, and the next file had another ID. That needs no format. In the collector's tests:

| Case | Result |
|---|---|
| One new file, before or after the expiry | The readable version stayed |
| The new file is deleted again | It was released. The prune does that by itself, so a fix changes replicated rules |
| 20 earlier versions expire together with it | It was released, because the renamed file was beyond those 17 |
| The new file is overwritten 40 times | All 42 versions stayed, because a release covers a whole path. A rotated log would grow for as long as the lost file exists |

It also adds a scan and lookups of reference counts for each replaced path of a spread allocation. Without the bound, each pass would read all retained versions of a busy path.
A complete fix needs an index of each path's renames, and a release of a range of versions. Neither was built.
