//go:build !linux

package injector

import (
	"fmt"
	"runtime"
	"syscall"
)

func makeChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func makeHostAttributes() *syscall.SysProcAttr { return makeChildAttributes() }

func makeRouterAttributes() (*syscall.SysProcAttr, error) {
	return nil, fmt.Errorf("%w on %s", ErrNoNamespaces, runtime.GOOS)
}
