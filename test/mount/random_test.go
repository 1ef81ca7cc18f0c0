//go:build linux

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

// TestRandomCalls compares the results of random system calls with those on a local file system.
func TestRandomCalls(t *testing.T) {
	seedCount, _ := strconv.ParseUint(cmp.Or(os.Getenv("OSTRAKA_MOUNT_SEEDS"), "2"), 10, 64)
	tests := map[string]func(*testing.T, *fixture){}
	for seed := range seedCount {
		tests[fmt.Sprint("Seed", seed)] = func(t *testing.T, f *fixture) {
			local, mounted := newCaller(t.TempDir(), seed), newCaller(f.first.directory, seed)
			defer local.closeFiles()
			defer mounted.closeFiles()
			for index := range 1500 {
				require.Equal(t, local.makeCall(), mounted.makeCall(), "call %d", index)
			}
			for _, file := range mounted.files {
				if file != nil {
					require.NoError(t, file.Sync())
				}
			}
			expected := describeFiles(t, local.directory)
			require.Equal(t, expected, describeFiles(t, f.first.directory))
			// Only the release, which follows the close, saves a file that was created or truncated and not written.
			waitUntil(t, func() bool { return describeFiles(t, f.second.directory) == expected })
		}
	}
	runSubtests(t, startCluster(t), tests)
}

// caller makes a sequence of calls that depends only on its seed.
type caller struct {
	*rand.Rand
	directory string
	files     [4]*os.File
}

func newCaller(directory string, seed uint64) *caller {
	return &caller{Rand: rand.New(rand.NewPCG(seed, 0)), directory: directory}
}

func drawElement[T any](c *caller, elements ...T) T { return elements[c.IntN(len(elements))] }

func (c *caller) drawName() string {
	return drawElement(c, "", "", "d/", "e/", "d/e/") + drawElement(c, "a", "a", "b", "b", "c", "d", "e")
}

func (c *caller) drawSize() int {
	return c.IntN(drawElement(c, 10, 5000, 5000, 300<<10, 300<<10, 4<<20))
}

func (c *caller) closeFiles() {
	for _, file := range c.files {
		file.Close()
	}
}

// makeCall returns a description of the call and its result.
func (c *caller) makeCall() string {
	name, otherName, offset, size := c.drawName(), c.drawName(), int64(c.drawSize()), c.drawSize()
	path, file := filepath.Join(c.directory, name), &c.files[c.IntN(len(c.files))]
	kind := drawElement(c, "open", "open", "open", "write", "write", "pwrite", "pwrite", "pread", "pread", "ftruncate", "fsync", "close",
		"punch", "copy", "truncate", "read", "rename", "rename", "unlink", "mkdir", "rmdir", "symlink", "chmod", "list")
	var result any
	var err error
	switch kind {
	case "open", "close":
		if err, *file = (*file).Close(), nil; kind == "open" && (err == nil || errors.Is(err, os.ErrInvalid)) {
			flags := drawElement(c, 0, os.O_CREATE, os.O_CREATE|os.O_TRUNC, os.O_CREATE|os.O_EXCL, os.O_CREATE|os.O_APPEND)
			*file, err = os.OpenFile(path, flags|drawElement(c, os.O_RDWR, os.O_RDWR, os.O_WRONLY), 0o644)
		}
	case "write":
		result, err = (*file).Write(clienttest.MakeContent(fmt.Sprint(offset), size))
	case "pwrite":
		result, err = (*file).WriteAt(clienttest.MakeContent(fmt.Sprint(offset), size), offset)
	case "pread":
		result, err = hashContent(io.ReadAll(io.NewSectionReader(*file, offset, int64(size))))
	case "ftruncate":
		err = (*file).Truncate(offset)
	case "fsync":
		err = (*file).Sync()
	case "punch":
		err = unix.Fallocate(int((*file).Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, int64(size))
	case "copy":
		err = copyFile(path, filepath.Join(c.directory, otherName))
	case "truncate":
		err = os.Truncate(path, offset)
	case "read":
		result, err = hashContent(os.ReadFile(path))
	case "rename":
		err = unix.Renameat2(0, path, 0, filepath.Join(c.directory, otherName), drawElement[uint](c, 0, 0, unix.RENAME_NOREPLACE))
	case "unlink":
		err = unix.Unlink(path)
	case "mkdir":
		err = os.Mkdir(filepath.Join(c.directory, drawElement(c, "d", "e", "d/e")), 0o755)
	case "rmdir":
		err = unix.Rmdir(path)
	case "symlink":
		err = os.Symlink(otherName, filepath.Join(filepath.Dir(path), "c"))
	case "chmod":
		err = os.Chmod(path, drawElement[fs.FileMode](c, 0o700, 0o755))
	case "list":
		result, err = os.ReadDir(path)
	}
	number, _ := errors.AsType[syscall.Errno](err)
	return fmt.Sprintln(kind, name, otherName, offset, size, "result:", result, err != nil, number)
}

func hashContent(content []byte, err error) (string, error) {
	return fmt.Sprint(len(content), crc32.ChecksumIEEE(content)), err
}

// copyFile uses copy_file_range.
func copyFile(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(targetPath)
	if err != nil {
		return err
	}
	_, err = target.ReadFrom(source)
	return cmp.Or(err, target.Close())
}

func describeFiles(t *testing.T, directory string) (description string) {
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		var content string
		switch {
		case err != nil || path == directory:
			return err
		case info.Mode().IsRegular():
			content, err = hashContent(os.ReadFile(path))
		case !info.IsDir():
			content, err = os.Readlink(path)
		}
		description += fmt.Sprintln(path[len(directory):], info.Mode(), content)
		return err
	}))
	return description
}
