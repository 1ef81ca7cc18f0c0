#!/usr/bin/env bash
# The check before a merge: the linters, and the tests that the changes since the branch main are most likely to break.
OSTRAKA_TEST_SET=changed exec "$(dirname "$0")/test.sh" "$@"
