package injector

import (
	"os"
	"syscall"
)

// makeChildAttributes makes a child ignore the terminal's signals, and die with this process.
func makeChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func makeHostAttributes() *syscall.SysProcAttr {
	attributes := makeChildAttributes()
	attributes.Cloneflags = syscall.CLONE_NEWNET
	return attributes
}

// makeRouterAttributes adds a user namespace for an unprivileged user, in which that user may configure the network, and mount.
func makeRouterAttributes() (*syscall.SysProcAttr, error) {
	attributes := makeHostAttributes()
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attributes, nil
}
