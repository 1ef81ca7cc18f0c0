# A save advanced an outdated base

An editor read a file, a colleague saved it, and `sed -i` of the editor's user extended that save. The mount then advanced the bases of all of that user's processes,
because an application may save through a child. The editor's next save replaced both changes without a conflict.

A save now advances only the bases that equal the version which it replaced, as an append already did. For a save that begins with a removal, that is the removed version.

That left one path to the same loss: the editor saves through a child such as `cp`, which has no base of its own, and the save of `sed` had ended the mount's oldest read.
The oldest read now outlasts a save while a running process has that version and has missed a later one. It costs one refused `cp`, after which the conflict counts as reported.
