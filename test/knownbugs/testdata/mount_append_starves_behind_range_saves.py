"""An append from a distant mount must succeed while another mount keeps saving a range of that file (R1).

Steps: one mount changes the first byte of a file, and calls fsync, in a loop. Another, with a round trip of 200 ms, appends a line.
Expected: the append succeeds within the mount's --timeout of 10 s.
CONTROL=1 lets the first mount change another file. The script needs root.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lib.harness import IS_CONTROL, check_promise
from lib.mount_harness import ALLOCATION, start_mounts, try_call
from lib.mount_network import DelayedNetwork

has_saved, has_appended = threading.Event(), threading.Event()


def save_ranges(path: Path) -> None:
    with path.open("r+b", buffering=0) as file:
        while not has_appended.is_set():
            os.pwrite(file.fileno(), os.urandom(1), 0)
            os.fsync(file.fileno())
            has_saved.set()


def append_line(path: Path) -> None:
    with path.open("ab") as file:
        file.write(b"distant\n")


with start_mounts([ALLOCATION, "--timeout", "10s"], [ALLOCATION]) as (_, distant, near), ThreadPoolExecutor(1) as executor:
    distant.stop_process()
    DelayedNetwork(0.1).run_inside(distant.start_process)
    near.run_shell("echo start | tee render.log other.log")
    editor = executor.submit(try_call, save_ranges, near / ("other.log" if IS_CONTROL else "render.log"))
    has_saved.wait(30)
    append_error = try_call(append_line, distant / "render.log")
    has_appended.set()
    print(f"editor's error: {editor.result()}; conflict copies: {len(near.list_conflict_copies())}")
    check_promise(append_error is None, f"the append failed with all nodes up: {append_error}")
