//go:build linux

package job

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/pinned"
)

// maxMessageSize exceeds a report whose error names several paths.
const maxMessageSize = 64 << 10

// supervisorOptions are argument 1 of a supervisor. The command follows them.
type supervisorOptions struct {
	// SocketDescriptor is inherited. The supervisor sends the FUSE device and then a report. It receives one byte to stop the command.
	SocketDescriptor int
	// The paths are bytes, because JSON would change a string that is not UTF-8.
	Workspace, Directory []byte
	HasUserAttributes    bool
}

// report is a supervisor's last message. No process of the command exists by then.
type report struct {
	HasRun   bool
	ExitCode int
	// KilledCount is the number of processes that outlasted the command.
	KilledCount int
	Error       string
}

// runCommand serves lower until the command and its descendants have ended.
func (j *job) runCommand(ctx context.Context, lower *pinned.FileSystem) (last report, err error) {
	supervisor, socket, err := j.startSupervisor()
	if err != nil {
		return last, err
	}
	defer func() {
		_ = socket.Close() // This ends a supervisor that is still running.
		if waitErr := supervisor.Wait(); err != nil && !last.HasRun && last.Error == "" {
			err = errors.Join(err, waitErr)
		}
	}()
	defer context.AfterFunc(ctx, func() { _, _ = socket.Write([]byte{0}) })() // It fails only if the supervisor has ended.
	message, rights := make([]byte, maxMessageSize), make([]byte, unix.CmsgSpace(4))
	for {
		size, rightsSize, _, _, err := socket.ReadMsgUnix(message, rights)
		switch {
		case errors.Is(err, syscall.ECONNRESET):
			// The supervisor has not read the byte. Its report is still queued.
		case err != nil:
			return last, fmt.Errorf("the job's supervisor has ended without a report: %w", err)
		case rightsSize > 0:
			if err := j.startServer(lower, rights[:rightsSize]); err != nil {
				return last, fmt.Errorf("serve the pinned view: %w", err)
			}
		default:
			if err = json.Unmarshal(message[:size], &last); err == nil && last.Error != "" {
				err = errors.New(last.Error)
			}
			return last, err
		}
	}
}

// startSupervisor uses a user namespace only if this process may not create a mount namespace otherwise.
func (j *job) startSupervisor() (*exec.Cmd, *net.UnixConn, error) {
	// The supervisor's end keeps its number, so that the command gets every descriptor that this process has inherited.
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	defer func() { _ = unix.Close(descriptors[1]) }() // Nothing was written.
	socket, err := openSocket(descriptors[0])
	if err != nil {
		return nil, nil, err
	}
	options, _ := json.Marshal(supervisorOptions{ // Its fields cannot fail.
		SocketDescriptor: descriptors[1], Workspace: []byte(j.workspace.path), Directory: []byte(j.config.Directory),
		HasUserAttributes: j.workspace.overlayPrefix == userOverlayPrefix,
	})
	for _, attributes := range []*syscall.SysProcAttr{{Cloneflags: unix.CLONE_NEWNS}, makeUserNamespaceAttributes()} {
		supervisor := &exec.Cmd{
			Path: "/proc/self/exe", Args: append([]string{SupervisorName, string(options)}, j.config.Command...),
			Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, SysProcAttr: attributes,
		}
		if err = supervisor.Start(); err == nil {
			return supervisor, socket, nil
		} else if !errors.Is(err, syscall.EPERM) {
			break
		}
	}
	return nil, nil, errors.Join(fmt.Errorf("create a mount namespace: %w; %s", err, namespaceAdvice), socket.Close())
}

// openSocket closes descriptor. The result is not inherited.
func openSocket(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), "supervisor")
	connection, err := net.FileConn(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return connection.(*net.UnixConn), nil
}

// makeUserNamespaceAttributes keeps the IDs of the user. The overlay file system acts with the capabilities of its mounter.
func makeUserNamespaceAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}},
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_CHOWN},
	}
}

// startServer answers the requests of the FUSE device in rights. It ends with the supervisor's namespace.
func (j *job) startServer(lower *pinned.FileSystem, rights []byte) error {
	messages, err := unix.ParseSocketControlMessage(rights)
	if err != nil {
		return err
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return err
	}
	options := kernel.MakeMountOptions(j.config.Allocation, j.config.Logger)
	options.DirectMount = false
	server, err := fuse.NewServer(lower, fmt.Sprintf("/dev/fd/%d", descriptors[0]), options)
	if err == nil {
		go server.Serve()
	}
	return err
}
