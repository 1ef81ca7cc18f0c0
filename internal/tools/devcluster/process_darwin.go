package devcluster

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Values of sys/proc.h.
const (
	statusZombie = 5      // SZOMB
	flagExiting  = 0x2000 // P_WEXIT
)

func readProcessState(pid int) (processState, error) {
	info, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return processState{}, err
	}
	return processState{
		startTime: fmt.Sprintf("%d.%06d", info.Proc.P_starttime.Sec, info.Proc.P_starttime.Usec),
		killed:    info.Proc.P_flag&flagExiting != 0,
		exited:    info.Proc.P_stat == statusZombie,
	}, nil
}
