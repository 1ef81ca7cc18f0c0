# shellcheck shell=bash
# Names the command at which `set -e` ends a script, because some installers fail without a message.

trap 'echo "$0:$LINENO: exit code $? from: $BASH_COMMAND" >&2' ERR
