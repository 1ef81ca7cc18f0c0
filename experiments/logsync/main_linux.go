// Command logsync compares the ways to make one small log append durable in an idle Go process.
// It starts 10 copies of itself, sends each a request after each pause of 4 ms, and reports the latency until all have replied.
//
// usage: logsync DIRECTORY METHOD...
//
// A method combines words: none, raw or aio selects the calls, direct adds O_DIRECT, worker a hand-off, and small zero-fills page by page.
// journal/node-wake-ups.md has the results.
package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	processCount = 10
	requestCount = 300
	frameSize    = 1400
	blockSize    = 4096
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type controlBlock struct {
	_                  [3]uint32
	flags              uint32
	opcode, _          uint16
	descriptor         uint32
	buffer, length     uint64
	offset, _          uint64
	mode, notification uint32
}

func serve(path, method string) {
	connection := must(net.FileConn(os.Stdin))
	socket := must(connection.(*net.UnixConn).SyscallConn())
	transfer := func(trap, descriptor uintptr, data []byte, offset int) (uintptr, syscall.Errno) {
		count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset), 0, 0)
		return count, errno
	}
	buffer, message := must(unix.Mmap(-1, 0, 512<<10, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)), make([]byte, 8)
	flags := os.O_RDWR | os.O_CREATE | os.O_TRUNC
	if strings.Contains(method, "direct") {
		flags |= unix.O_DIRECT
	}
	descriptor := must(unix.Open(path, flags, 0o600))
	step := len(buffer)
	if strings.Contains(method, "small") {
		step = blockSize
	}
	for offset := 0; offset < len(buffer); offset += step {
		must(unix.Pwrite(descriptor, buffer[:step], int64(offset)))
	}
	must(0, unix.Fsync(descriptor))
	reply := func() {
		_ = socket.Write(func(fd uintptr) bool { _, _ = transfer(unix.SYS_WRITE, fd, buffer[:1], 0); return true })
	}
	var context uintptr
	_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0)
	notification := must(unix.Eventfd(0, unix.EFD_NONBLOCK))
	go func() {
		events := must(os.NewFile(uintptr(notification), "").SyscallConn())
		var event [4]int64
		var timeout unix.Timespec
		_ = events.Read(func(uintptr) bool {
			if count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, context, 0, 1, uintptr(unsafe.Pointer(&event)),
				uintptr(unsafe.Pointer(&timeout)), 0); count == 1 {
				reply()
			}
			return false
		})
	}()
	block := new(controlBlock)
	position := 0
	commit := func() {
		start, data := position, buffer[:frameSize]
		position += frameSize
		if flags&unix.O_DIRECT != 0 {
			start &^= blockSize - 1
			data = buffer[:(position-start+blockSize-1)&^(blockSize-1)]
		}
		switch {
		case strings.Contains(method, "none"):
		case strings.Contains(method, "aio"):
			*block = controlBlock{opcode: 3, descriptor: uint32(descriptor), mode: 1, notification: uint32(notification)}
			if flags&unix.O_DIRECT != 0 {
				block.opcode, block.flags, block.buffer, block.length, block.offset = 1, unix.RWF_DSYNC,
					uint64(uintptr(unsafe.Pointer(&data[0]))), uint64(len(data)), uint64(start)
			} else {
				_, _ = transfer(unix.SYS_PWRITE64, uintptr(descriptor), data, start)
			}
			if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&block))); errno != 0 {
				panic(errno)
			}
			return
		case strings.Contains(method, "raw"):
			_, _ = transfer(unix.SYS_PWRITE64, uintptr(descriptor), data, start)
			_, _, _ = unix.RawSyscall(unix.SYS_FDATASYNC, uintptr(descriptor), 0, 0)
		default:
			must(unix.Pwrite(descriptor, data, int64(start)))
			must(0, unix.Fdatasync(descriptor))
		}
		reply()
	}
	requests := make(chan struct{}, 1)
	go func() {
		for range requests {
			commit()
		}
	}()
	reply()
	_ = socket.Read(func(fd uintptr) bool {
		count, errno := transfer(unix.SYS_READ, fd, message, 0)
		if errno == 0 && count > 0 && strings.Contains(method, "worker") {
			requests <- struct{}{}
		} else if errno == 0 && count > 0 {
			commit()
		}
		return count == 0
	})
}

// sumRunTime returns the CPU time of the threads that match pattern, and whose name starts with prefix.
func sumRunTime(pattern, prefix string) (total time.Duration) {
	for _, directory := range must(filepath.Glob(pattern)) {
		name, _ := os.ReadFile(directory + "/comm")
		statistics, _ := os.ReadFile(directory + "/schedstat")
		var runTime time.Duration
		if _, err := fmt.Sscan(string(statistics), &runTime); err == nil && strings.HasPrefix(string(name), prefix) {
			total += runTime
		}
	}
	return total
}

func measure(directory, method string) {
	var sockets []*os.File
	var commands []*exec.Cmd
	message := make([]byte, 1)
	for index := range processCount {
		pair := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		command := exec.Command(os.Args[0], "serve", fmt.Sprintf("%s/%d", directory, index), method)
		remote := os.NewFile(uintptr(pair[1]), "")
		command.Stdin, command.Stderr, command.Env = remote, os.Stderr, []string{"GOMAXPROCS=3"}
		must(0, command.Start())
		must(0, remote.Close())
		sockets, commands = append(sockets, os.NewFile(uintptr(pair[0]), "")), append(commands, command)
		must(sockets[index].Read(message))
	}
	sampleCPU := func() (process, kernel time.Duration) {
		for _, command := range commands {
			process += sumRunTime(fmt.Sprintf("/proc/%d/task/*", command.Process.Pid), "")
		}
		return process, sumRunTime("/proc/[0-9]*", "kworker")
	}
	processBefore, kernelBefore := sampleCPU()
	var latencies []time.Duration
	for range requestCount {
		start := time.Now()
		for _, socket := range sockets {
			must(socket.Write(message))
		}
		for _, socket := range sockets {
			must(socket.Read(message))
		}
		latencies = append(latencies, time.Since(start))
		time.Sleep(4 * time.Millisecond)
	}
	process, kernel := sampleCPU()
	slices.Sort(latencies)
	const count = processCount * requestCount
	fmt.Printf("%-24s p50=%v p90=%v process=%v kworker=%v\n",
		method, latencies[requestCount/2], latencies[requestCount*9/10], (process-processBefore)/count, (kernel-kernelBefore)/count)
	for index, socket := range sockets {
		must(0, socket.Close())
		must(0, commands[index].Wait())
	}
}

func main() {
	if os.Args[1] == "serve" {
		serve(os.Args[2], os.Args[3])
		return
	}
	for _, method := range os.Args[2:] {
		measure(os.Args[1], method)
	}
}
