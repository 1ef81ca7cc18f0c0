"""A mount whose prefix names a symbolic link saves files that no mount of the whole allocation shows.

1. Mount 0 creates the directory "take", and the link "latest" to it.
2. Mount 1, of the prefix "latest", saves a file.

Expected: the save is refused, or mount 0 finds the file under "latest". CONTROL=1 makes "latest" a directory.
"""

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, start_mounts

with start_mounts([ALLOCATION], [f"{ALLOCATION}/latest"]) as (cluster, first, second):
    first.run_shell("mkdir latest" if IS_CONTROL else "mkdir take && ln -s take latest")
    is_saved = second.run_shell("echo content > frame && sync frame", check=False).returncode == 0
    check_promise(not is_saved or (first / "latest/frame").exists(), "the save succeeded, but latest/frame is absent")
    print(f"the save is visible or was refused: is_saved={is_saved}")
