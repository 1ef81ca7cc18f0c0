package server

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
)

// readFilesystemID returns a value that is equal for the paths on one filesystem of one machine, also in different containers.
// It returns "" if the kernel has no boot ID.
func readFilesystemID(path string) string {
	var status syscall.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || syscall.Stat(path, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%s/%d", bytes.TrimSpace(bootID), status.Dev)
}
