package workingcopy

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }

func syncFilesystem(directory *os.File) error { return unix.Syncfs(int(directory.Fd())) }
