package workingcopy

import (
	"os"
	"syscall"
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }

func syncFilesystem(*os.File) error { return syscall.Sync() }
