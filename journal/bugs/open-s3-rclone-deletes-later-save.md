# A save follows an upload by rclone, before rclone has verified that: rclone takes it for a damaged upload, and deletes it

Status: open, and no fix has been tried. Found by an independent test, by a model. Its expected-failure test is `test/knownbugs/testdata/s3_rclone_deletes_later_save.py`.

Found during [work that was not merged](../unmerged-work.md). Its script has the steps.
