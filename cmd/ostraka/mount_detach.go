package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	mountLogName = "mount.log"
	// detachedVariable marks the child of 'mount --detach'. It writes one byte to readyDescriptor once it has mounted.
	detachedVariable = "OSTRAKA_INTERNAL_DETACHED"
	readyDescriptor  = 3
)

func isDetachedMount() bool { return os.Getenv(detachedVariable) != "" }

// startDetachedMount runs this command line again in a new session, and waits until that process has mounted.
func startDetachedMount() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	child := exec.Command(executable, os.Args[1:]...)
	child.Env, child.SysProcAttr = append(os.Environ(), detachedVariable+"=1"), &syscall.SysProcAttr{Setsid: true}
	child.Stdout, child.Stderr, child.ExtraFiles = os.Stdout, os.Stderr, []*os.File{writer}
	if err := errors.Join(child.Start(), writer.Close()); err != nil {
		return err
	}
	if _, err := reader.Read(make([]byte, 1)); err == nil {
		return nil
	}
	if err = child.Wait(); child.ProcessState.ExitCode() > 0 {
		os.Exit(child.ProcessState.ExitCode()) // The child has printed its error.
	}
	return errors.Join(fmt.Errorf("process %d ended before it had mounted", child.Process.Pid), err)
}

// releaseParent moves the output to logPath, gives up the working directory, and lets startDetachedMount return.
func releaseParent(logPath string) error {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		err = errors.Join(unix.Dup2(int(log.Fd()), unix.Stdout), unix.Dup2(int(log.Fd()), unix.Stderr), log.Close())
	}
	ready := os.NewFile(readyDescriptor, "ready")
	_, writeErr := ready.WriteString("\n")
	return errors.Join(err, writeErr, ready.Close(), os.Chdir("/"))
}
