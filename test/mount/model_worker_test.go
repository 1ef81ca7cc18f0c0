//go:build linux

package mount

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// workerVariable makes the test binary a worker of testModel, with the user ID that is its value.
const workerVariable = "OSTRAKA_MODEL_WORKER"

func TestMain(m *testing.M) {
	if userID, err := strconv.Atoi(os.Getenv(workerVariable)); err == nil {
		if err := serveCalls(userID); !errors.Is(err, io.EOF) {
			panic(err)
		}
		return
	}
	m.Run()
}

// workerCall is one system call, or a few that belong together. Those without a path use the one open file of their thread.
type workerCall struct {
	ThreadIndex        int
	Name, Path, Target string
	Flags              int
	Data               string
}

type workerReply struct {
	Data  string
	Names []string
	Errno syscall.Errno
	// OpenFileCount is that of the thread. It omits a directory, and a descriptor with O_PATH.
	OpenFileCount int
}

// workerFile is the state of a thread between its calls.
type workerFile struct {
	*os.File
	mapping []byte
	// lockedFile, unless nil, is a later descriptor of the same file, for flock.
	lockedFile    *os.File
	openFileCount int
	// lockFiles have the thread's locks on other files, by path.
	lockFiles map[string]*os.File
}

// threadCount is the number of workers that can share a process.
const threadCount = 2

func serveCalls(userID int) error {
	if err := cmp.Or(syscall.Setgid(userID), syscall.Setuid(userID)); err != nil {
		return err
	}
	var threads [threadCount]chan workerCall
	encoder, results := gob.NewEncoder(os.Stdout), make(chan error)
	for index := range threads {
		threads[index] = make(chan workerCall)
		go serveThread(threads[index], encoder, results)
	}
	for decoder := gob.NewDecoder(os.Stdin); ; {
		var call workerCall
		if err := decoder.Decode(&call); err != nil {
			return err
		}
		threads[call.ThreadIndex] <- call
		if err := <-results; err != nil {
			return err
		}
	}
}

func serveThread(calls <-chan workerCall, encoder *gob.Encoder, results chan<- error) {
	runtime.LockOSThread()
	file := workerFile{lockFiles: map[string]*os.File{}}
	for call := range calls {
		reply, err := file.runCall(&call)
		if err == nil || errors.As(err, &reply.Errno) {
			reply.OpenFileCount = file.openFileCount + len(file.lockFiles)
			err = encoder.Encode(reply)
		}
		results <- err
	}
}

func (w *workerFile) runCall(call *workerCall) (reply workerReply, err error) {
	var data []byte
	switch call.Name {
	case "open":
		if w.File, err = openWithoutStat(call.Path, call.Flags); err == nil && call.Flags&(unix.O_DIRECTORY|unix.O_PATH) == 0 {
			w.openFileCount++
		}
	case "readFile":
		data, err = readWithoutStat(call.Path, func(file *os.File) ([]byte, error) { return io.ReadAll(file) })
	case "sendFile":
		data, err = readWithoutStat(call.Path, readBySendfile)
	case "access":
		err = unix.Access(call.Path, unix.F_OK)
	case "read":
		data, err = io.ReadAll(io.NewSectionReader(w, 0, 1<<30))
	case "write":
		_, err = w.WriteString(call.Data)
	case "close":
		if err, w.openFileCount = w.Close(), 0; w.lockedFile != nil {
			err, w.lockedFile = cmp.Or(err, w.lockedFile.Close()), nil
		}
	case "reopen":
		if w.lockedFile, err = openWithoutStat(call.Path, os.O_RDWR); err == nil {
			w.openFileCount++
		}
	case "flock":
		err = unix.Flock(int(cmp.Or(w.lockedFile, w.File).Fd()), call.Flags)
	case "readResolvedFile":
		data, err = readWithoutStat(fmt.Sprint("/proc/self/fd/", w.Fd()), func(file *os.File) ([]byte, error) { return io.ReadAll(file) })
	case "lockFile":
		w.lockFiles[call.Path], err = openWithoutStat(call.Path, os.O_RDWR)
		if err == nil && call.Flags == unix.LOCK_EX {
			err = lockFile(w.lockFiles[call.Path], unix.LOCK_EX)
		} else if err == nil {
			err = lockRange(w.lockFiles[call.Path], unix.F_WRLCK, 0, 0)
		}
	case "unlockFile":
		err = cmp.Or(lockFile(w.lockFiles[call.Path], unix.LOCK_UN), w.lockFiles[call.Path].Close())
		delete(w.lockFiles, call.Path)
	case "map":
		if w.mapping, err = unix.Mmap(int(w.Fd()), 0, len(call.Data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
			data = w.mapping
		}
	case "store":
		copy(w.mapping, call.Data)
		err = cmp.Or(unix.Msync(w.mapping, unix.MS_SYNC), unix.Munmap(w.mapping))
	case "exit":
		os.Exit(0)
	case "rename":
		err = unix.Rename(call.Path, call.Target)
	case "unlink":
		err = unix.Unlink(call.Path)
	case "unlinkat":
		err = unix.Unlinkat(int(w.Fd()), call.Target, 0)
	case "stat":
		err = unix.Stat(call.Path, new(unix.Stat_t))
	case "list":
		reply.Names, err = listWithFlags(call.Path, call.Flags)
	default:
		err = errors.ErrUnsupported
	}
	reply.Data = string(data)
	return reply, err
}

// listWithFlags takes O_NONBLOCK to open the directory as opendir(3) does.
func listWithFlags(path string, flags int) ([]string, error) {
	directory, err := openWithoutStat(path, unix.O_DIRECTORY|unix.O_CLOEXEC|flags)
	if err != nil {
		return nil, err
	}
	names, err := directory.Readdirnames(0)
	return names, cmp.Or(err, directory.Close())
}

// openWithoutStat omits the fstat of os.OpenFile, which would correct an outdated size in the kernel.
func openWithoutStat(path string, flags int) (*os.File, error) {
	descriptor, err := unix.Open(path, flags, 0o644)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

func readWithoutStat(path string, read func(*os.File) ([]byte, error)) ([]byte, error) {
	file, err := openWithoutStat(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	data, err := read(file)
	return data, cmp.Or(err, file.Close())
}

func readBySendfile(file *os.File) ([]byte, error) {
	descriptor, err := unix.MemfdCreate("copy", 0)
	if err != nil {
		return nil, err
	}
	output := os.NewFile(uintptr(descriptor), "copy")
	defer output.Close()
	for sentCount := 1; sentCount > 0; {
		if sentCount, err = unix.Sendfile(descriptor, int(file.Fd()), nil, 1<<30); err != nil {
			return nil, err
		}
	}
	return io.ReadAll(io.NewSectionReader(output, 0, 1<<30))
}

// workerProcess has a session of its own, so that it inherits no base.
type workerProcess struct {
	t       *testing.T
	output  *os.File
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func startWorker(t *testing.T, userID int) *workerProcess {
	command := exec.Command("/proc/self/exe")
	// A preemption signal could interrupt a call.
	command.Env = append(os.Environ(), workerVariable+"="+strconv.Itoa(userID), "GODEBUG=asyncpreemptoff=1")
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		// A worker in a call that hangs ends only with its mount.
		go func() { _ = command.Wait() }()
	})
	return &workerProcess{t, output.(*os.File), gob.NewEncoder(input), gob.NewDecoder(output)}
}

func (w *workerProcess) sendCall(call workerCall) (reply workerReply) {
	require.NoError(w.t, w.encoder.Encode(call))
	require.NoError(w.t, w.output.SetReadDeadline(time.Now().Add(clustertest.ConvergenceTimeout)))
	require.NoError(w.t, w.decoder.Decode(&reply), "%s %s has not returned", call.Name, call.Path)
	return reply
}
