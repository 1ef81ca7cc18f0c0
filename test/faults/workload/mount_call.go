package workload

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// lockTimeout lets a worker leave a file whose holder was killed.
	lockTimeout = time.Second
	// lockDuration is the time between the read and the write under a flock. Some mount then holds that lock most of the time.
	lockDuration     = 60 * time.Millisecond
	lockPollInterval = 20 * time.Millisecond
)

// mountCall makes the system calls of one operation.
type mountCall struct {
	root      *os.Root
	name      string
	operation *record.MountOperation
}

// makeElement returns the length of a new element, and its bytes. From then on the operation may take effect.
func (c *mountCall) makeElement() []byte {
	size := 2*wordSize + rand.Int64N(1024)
	if c.operation.Method != record.MountFlock && rand.IntN(50) == 0 {
		size += inlineLimit
	}
	c.operation.Seed = drawSeed()
	return append(binary.LittleEndian.AppendUint64(nil, uint64(size)), makeContent(c.operation.Seed, 0, size)...)
}

func parseElements(content []byte) (seeds []uint64, corruption string) {
	for len(content) > wordSize {
		size, remainder := binary.LittleEndian.Uint64(content), content[wordSize:]
		if size < 2*wordSize || size > uint64(len(remainder)) || !isRangeOfOneValue(remainder[:size], 0) {
			break
		}
		seeds, content = append(seeds, recoverSeed(remainder, 0)), remainder[size:]
	}
	if len(content) > 0 {
		corruption = fmt.Sprintf("the %d bytes after element %d do not start with a complete element", len(content), len(seeds))
	}
	return seeds, corruption
}

func (c *mountCall) executeMethod() error {
	switch c.operation.Method {
	case record.MountOverwrite:
		return c.saveFile(c.name)
	case record.MountRename:
		temporaryName := fmt.Sprint("temporary-", drawSeed())
		if err := c.saveFile(temporaryName); err != nil {
			return err
		}
		return c.root.Rename(temporaryName, c.name)
	case record.MountRange:
		return c.useFile(c.name, os.O_RDWR|os.O_CREATE, c.extendFile)
	case record.MountAppend:
		return c.useFile(c.name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, c.writeElement)
	case record.MountFcntl:
		return c.useFile(c.name, os.O_RDWR|os.O_CREATE, c.extendLockedFile)
	case record.MountFlock:
		return c.useFile("lock-"+c.name, os.O_RDONLY|os.O_CREATE, c.saveUnderLock)
	default:
		_, err := c.readFile()
		return err
	}
}

func (c *mountCall) useFile(name string, flags int, use func(*os.File) error) error {
	file, err := c.root.OpenFile(name, flags, 0o600)
	if err != nil {
		return err
	}
	return cmp.Or(use(file), file.Close())
}

func (c *mountCall) readElements(file *os.File) ([]byte, error) {
	content, err := io.ReadAll(file)
	if err == nil {
		var digest record.ListDigest
		seeds, corruption := parseElements(content)
		for _, seed := range seeds {
			digest = digest.AppendSeed(seed)
		}
		c.operation.Read, c.operation.Corruption = &digest, corruption
	}
	return content, err
}

// readFile creates an absent file, because a failed open gives the process no base.
func (c *mountCall) readFile() (content []byte, err error) {
	read := func(file *os.File) (err error) {
		content, err = c.readElements(file)
		return err
	}
	if err = c.useFile(c.name, os.O_RDONLY, read); errors.Is(err, fs.ErrNotExist) {
		if err = c.useFile(c.name, os.O_RDONLY|os.O_CREATE|os.O_EXCL, read); errors.Is(err, fs.ErrExist) {
			err = c.useFile(c.name, os.O_RDONLY, read)
		}
	}
	return content, err
}

func (c *mountCall) saveFile(outputName string) error {
	content, err := c.readFile()
	if err != nil {
		return err
	}
	if c.operation.Method == record.MountFlock {
		time.Sleep(lockDuration)
	}
	return c.root.WriteFile(outputName, append(content, c.makeElement()...), 0o600)
}

func (c *mountCall) writeElement(file *os.File) error {
	_, err := file.Write(c.makeElement())
	return err
}

func (c *mountCall) extendFile(file *os.File) error {
	if _, err := c.readElements(file); err != nil {
		return err
	}
	return c.writeElement(file)
}

func waitForLock(tryLock func() error) error {
	for startedAt := time.Now(); ; time.Sleep(rand.N(lockPollInterval)) {
		if err := tryLock(); !errors.Is(err, unix.EAGAIN) || time.Since(startedAt) > lockTimeout {
			return err
		}
	}
}

func (c *mountCall) extendLockedFile(file *os.File) error {
	if err := waitForLock(func() error { return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) }); err != nil {
		return err
	}
	return c.extendFile(file)
}

func (c *mountCall) saveUnderLock(lockFile *os.File) error {
	descriptor := int(lockFile.Fd())
	if err := waitForLock(func() error { return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		return err
	}
	return cmp.Or(c.saveFile(c.name), unix.Flock(descriptor, unix.LOCK_UN))
}
