package audit

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
)

// logFile appends whole lines to the file that has its path now, so a rotation needs no signal.
type logFile struct {
	path string
	// file is nil after a failed open.
	file *os.File
}

// openCurrent returns the size of the file, which then is empty or ends with a newline.
func (f *logFile) openCurrent() (size int64, err error) {
	if f.file != nil {
		opened, openedErr := f.file.Stat()
		if current, err := os.Stat(f.path); openedErr == nil && err == nil && os.SameFile(opened, current) {
			return opened.Size(), nil
		}
		if err := f.closeFile(); err != nil {
			return 0, err
		}
	}
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	if size, err = prepareFile(file); err != nil {
		return 0, errors.Join(err, file.Close())
	}
	f.file = file
	return size, nil
}

// prepareFile locks file, because appendLines may truncate it, and ends a line that a power loss has torn.
func prepareFile(file *os.File) (size int64, err error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() {
		return 0, fmt.Errorf("%s is not a regular file", file.Name())
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return 0, fmt.Errorf("lock %s, which no other process may use: %w", file.Name(), err)
	}
	if info.Size() == 0 {
		return 0, nil
	}
	var last [1]byte
	if _, err := file.ReadAt(last[:], info.Size()-1); err != nil || last[0] == '\n' {
		return info.Size(), err
	}
	_, err = file.WriteString("\n")
	return info.Size() + 1, err
}

// appendLines returns the length of the lines that are written completely. It removes a partial one, which the caller repeats.
func (f *logFile) appendLines(lines []byte) (length int, err error) {
	size, err := f.openCurrent()
	if err != nil {
		return 0, err
	}
	writtenLength, err := f.file.Write(lines)
	length = bytes.LastIndexByte(lines[:writtenLength], '\n') + 1
	if length < writtenLength && f.file.Truncate(size+int64(length)) != nil {
		_ = f.closeFile() // The next open ends the partial line.
	}
	return length, err
}

func (f *logFile) syncFile() error {
	if f.file == nil {
		return nil
	}
	return f.file.Sync()
}

func (f *logFile) closeFile() error {
	if f.file == nil {
		return nil
	}
	defer func() { f.file = nil }()
	return errors.Join(f.file.Sync(), f.file.Close())
}
