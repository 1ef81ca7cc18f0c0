//go:build linux

package job

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// terminationTimeout is the time between SIGTERM and SIGKILL.
	terminationTimeout = 10 * time.Second
	// The exit codes are those of a shell.
	exitNotExecutable, exitCommandNotFound, exitSignalBase = 126, 127, 128
)

// Supervise is the program of a process that is named SupervisorName, and has its own mount namespace.
// It uses no PID namespace, in which concurrent jobs would give their temporary files equal names.
func Supervise(arguments []string) {
	// The capabilities and the parent-death signal belong to a thread.
	runtime.LockOSThread()
	var options supervisorOptions
	if len(arguments) < 2 || json.Unmarshal([]byte(arguments[0]), &options) != nil {
		return
	}
	socket, err := openSocket(options.SocketDescriptor)
	if err != nil {
		return
	}
	// A signal to the process group also reaches the parent, which decides. One that is handled is not ignored by the command.
	for _, handled := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT} {
		if !signal.Ignored(handled) {
			signal.Notify(make(chan os.Signal, 1), handled)
		}
	}
	last, err := superviseCommand(&options, socket, arguments[1:])
	if err != nil {
		last.Error = err.Error()
	}
	message, _ := json.Marshal(last) // Its fields cannot fail.
	_, _ = socket.Write(message)     // The parent may have been killed.
}

func superviseCommand(options *supervisorOptions, socket *net.UnixConn, arguments []string) (last report, err error) {
	overlay, err := mountOverlay(options, socket)
	if err != nil {
		return last, err
	}
	if err = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err == nil && os.Geteuid() != 0 {
		err = unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)
	}
	if err != nil {
		return last, os.NewSyscallError("prctl", err)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err = command.Start(); errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return report{ExitCode: exitCommandNotFound}, err
	} else if err != nil {
		return report{ExitCode: exitNotExecutable}, err
	}
	go stopOnRequest(socket, command.Process)
	if last.ExitCode, err = waitForProcess(command.Process.Pid); err == nil {
		last.HasRun = true
		last.KilledCount, err = killDescendants()
	}
	// On a volatile overlay, this writes nothing. It reports whether the local disk has lost a write since the mount.
	if err == nil && last.ExitCode == 0 {
		err = os.NewSyscallError("syncfs of the cache directory", unix.Syncfs(int(overlay.Fd())))
	}
	return last, err
}

// stopOnRequest kills the process at once if the parent has ended.
func stopOnRequest(socket *net.UnixConn, process *os.Process) {
	request := make([]byte, 1)
	// Each signal fails only if the process has ended.
	if _, err := socket.Read(request); err == nil {
		_ = process.Signal(syscall.SIGTERM)
		_ = socket.SetReadDeadline(time.Now().Add(terminationTimeout))
		_, _ = socket.Read(request)
	}
	_ = process.Kill()
}

// waitForProcess also reaps the orphans that end meanwhile.
func waitForProcess(processID int) (exitCode int, err error) {
	for {
		var status unix.WaitStatus
		switch endedID, err := unix.Wait4(-1, &status, unix.WALL, nil); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return 0, os.NewSyscallError("wait4", err)
		case endedID == processID && status.Signaled():
			return exitSignalBase + int(status.Signal()), nil
		case endedID == processID:
			return status.ExitStatus(), nil
		}
	}
}

// killDescendants returns once this process has no child. It signals only its own children, whose IDs cannot be reused
// before it reaps them. Their children then become its own.
func killDescendants() (killedCount int, err error) {
	isKilled := map[int]bool{}
	for {
		switch endedID, err := unix.Wait4(-1, nil, unix.WALL|unix.WNOHANG, nil); {
		case errors.Is(err, unix.ECHILD):
			return len(isKilled), nil
		case endedID > 0 || errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return 0, os.NewSyscallError("wait4", err)
		}
		processes, err := procfs.AllProcs()
		if err != nil {
			return 0, fmt.Errorf("list the command's remaining processes: %w", err)
		}
		for _, process := range processes {
			if status, err := process.Stat(); err == nil && status.PPID == os.Getpid() {
				if isKilled[process.PID] = true; unix.Kill(process.PID, unix.SIGKILL) != nil {
					return 0, fmt.Errorf("process %d of the command is still running, and belongs to another user", process.PID)
				}
			}
		}
		time.Sleep(time.Millisecond)
	}
}
