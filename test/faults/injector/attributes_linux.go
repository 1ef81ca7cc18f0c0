package injector

import (
	"os"
	"syscall"
)

// makeChildAttributes makes a child ignore the terminal's signals, and die with this process.
// Linux's autogroup scheduling gives each session an equal share of the CPU. In one session, the whole cluster
// would get the share of a single process of a concurrent test's cluster (journal/ci.md).
func makeChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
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
