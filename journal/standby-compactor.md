# A standby compactor for the flash

Status: adopted

## Problem

One goroutine compacted both devices. While it hung in the hard disk, or each of its rounds failed there, nothing freed the dead space of the flash.
A node then refused small saves that would never have touched the disk. `TestFlashIsCompactedWhileTheHardDiskHangs` shows that: without the standby, overwrites of a few fragments fill the flash for good.

## Options

| Option | Verdict |
|---|---|
| One compactor for each device | Dropped on paper. A migration reads one device and writes both, so each budget of space and each forecast would have two owners at all times. The flash's compactor would also take log segments before their migration, and so keep large fragments on flash |
| A timeout for each operation of the hard disk, after which the round is abandoned | The operation still owns its file, its buffer and the serial's mutex. A slow disk would lose whole rounds |
| **A second compactor for the flash, which runs only while that is short of space and the first hangs or fails** | Chosen. A healthy node behaves as before, and both run the same code |

The first compactor can resume at any moment, so each claims its victims and its new packs until its checkpoint. A new pack has no live bytes before that, and the other would delete it:
`TestStandbyAtEveryStepOfAMigrationLosesNothing` runs the standby and cuts the power before each write to the hard disk, and catches that mutant.

Reading the serial took the mutex that a hung raise of the serial holds, so the standby would have hung too. It is now atomic.

## What remains

- The victims of the hung round stay, which is at most three quarters of the flash's reserve.
- Large fragments that the standby copies stay on flash until that is nearly full.
- `statfs` of the hard disk is called outside its queue. ext4 answers it from memory.
