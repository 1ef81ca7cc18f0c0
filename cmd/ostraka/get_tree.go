package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/erasure"
)

const (
	// maxLinkTargetLength is Linux's PATH_MAX, less the terminator.
	maxLinkTargetLength = 4095
	// The kernel serializes the creates and renames of one directory, and waiting threads spin. So files are
	// shuffled, within a window that the nodes' caches hold, and few small ones are written at a time.
	shuffleWindowLength = 16384
	parallelWriteCount  = 16
)

// treeDownload is one pass of get -r.
type treeDownload struct {
	ctx        context.Context
	allocation *client.Allocation
	group      *transferGroup
	// root confines every write, also against symbolic links.
	root                      *os.Root
	files, links, directories []*downloadEntry
	writeSlots                chan struct{}
}

type downloadEntry struct {
	// name is relative to the output directory.
	path, name string
	size       int64
	metadata   fileMetadata
}

// getDirectory reads one version, so that it never mixes the files before and after an atomic change.
func getDirectory(command *cobra.Command, allocation *client.Allocation, remotePath, outputDirectory string) error {
	ctx, group := command.Context(), newTransferGroup(command)
	// An output directory that already exists keeps its own permissions.
	_, err := os.Lstat(outputDirectory)
	isNew := err != nil
	page, err := allocation.ListPage(ctx, client.ListOptions{Prefix: makePrefix(remotePath), PageSize: 1})
	if err == nil {
		group.summary.Version = page.Version
		download := treeDownload{ctx: ctx, allocation: allocation.AtVersion(page.Version), group: group}
		err = download.fetchTree(remotePath, outputDirectory, isNew)
	}
	return group.finish("fetched", err)
}

func (d *treeDownload) fetchTree(remotePath, outputDirectory string, isNew bool) (err error) {
	for entry, err := range listDirectory(d.ctx, d.allocation, remotePath, client.ListOptions{WithAttributes: true}) {
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(entry.Path, makePrefix(remotePath))
		if name == "" && !isNew {
			delete(entry.Attributes, modeAttribute)
		}
		d.addEntry(&entry.FileInfo, name)
	}
	if d.root, err = createRoot(outputDirectory); err != nil {
		return err
	}
	defer func() { _ = d.root.Close() }()
	d.directories = slices.DeleteFunc(d.directories, func(directory *downloadEntry) bool {
		err := d.createDirectory(directory)
		if err != nil {
			d.group.skipEntry(directory.path, err.Error())
		}
		return err != nil
	})
	d.writeSlots = make(chan struct{}, parallelWriteCount)
	for window := range slices.Chunk(d.files, shuffleWindowLength) {
		rand.Shuffle(len(window), func(i, j int) { window[i], window[j] = window[j], window[i] })
	}
	// Links come last, so that no downloaded link redirects a later write.
	for _, entries := range [][]*downloadEntry{d.files, d.links} {
		for _, entry := range entries {
			if !d.group.startTask(entry.metadata.mode, entry.size, func() error { return d.fetchEntry(entry) }) {
				break
			}
		}
		if err := d.group.waitForTasks(); err != nil {
			return err
		}
	}
	// Writing in a directory changes its time and needs its permissions, so children precede their parents.
	for _, directory := range slices.Backward(d.directories) {
		d.group.recordResult(fs.ModeDir, 0, d.finishDirectory(directory))
	}
	return d.group.waitForTasks()
}

func (d *treeDownload) addEntry(info *client.FileInfo, name string) {
	entry := &downloadEntry{path: info.Path, size: info.Size, metadata: decodeMetadata(info)}
	entry.name = getLocalName(name, entry.metadata)
	fileType := entry.metadata.mode.Type()
	if fileType == fs.ModeDir {
		entry.name = strings.TrimSuffix(name, "/")
	}
	switch {
	case fileType == fs.ModeDir && name == "":
		entry.name, d.directories = ".", append(d.directories, entry)
	case !isValidLocalName(entry.name):
		// Cleaning such a name instead would let two remote files overwrite each other.
		d.group.skipEntry(info.Path, `a component of its name is empty, "." or "..", or has a null byte; fetch it without -r`)
		return
	case fileType == fs.ModeDir:
		d.directories = append(d.directories, entry)
	case fileType != fs.ModeSymlink:
		d.files = append(d.files, entry)
	case info.Size == 0 || info.Size > maxLinkTargetLength:
		d.group.skipEntry(info.Path, fmt.Sprintf("it is marked as a symbolic link, but has %d bytes; fetch it without -r", info.Size))
		return
	case d.hasFile(entry.name):
		d.group.skipEntry(info.Path, "a file has the name of this symbolic link; fetch it without -r")
		return
	default:
		d.links = append(d.links, entry)
	}
	d.group.progress.addTotal(1, entry.size)
}

// hasFile relies on the order of a listing, in which a name precedes itself with linkSuffix.
func (d *treeDownload) hasFile(name string) bool {
	_, isFound := slices.BinarySearchFunc(d.files, name, func(file *downloadEntry, name string) int { return strings.Compare(file.name, name) })
	return isFound
}

// isValidLocalName differs from fs.ValidPath in that it allows bytes that are not UTF-8, as a Linux file name does.
func isValidLocalName(name string) bool {
	for component := range strings.SplitSeq(name, "/") {
		if component == "" || component == "." || component == ".." || strings.Contains(component, "\x00") {
			return false
		}
	}
	return true
}

// createDirectory makes a private directory private before it has content, and a read-only one writable.
func (d *treeDownload) createDirectory(directory *downloadEntry) error {
	if err := d.root.MkdirAll(directory.name, 0o777); err != nil || !directory.metadata.hasMode {
		return err
	}
	return d.root.Chmod(directory.name, directory.metadata.mode.Perm()|0o700)
}

func (d *treeDownload) finishDirectory(directory *downloadEntry) error {
	err := d.root.Chtimes(directory.name, time.Time{}, directory.metadata.modTime)
	if directory.name == "." && errors.Is(err, fs.ErrPermission) {
		return nil // The output directory may be a shared one, such as /tmp.
	}
	if err != nil || !directory.metadata.hasMode {
		return err
	}
	return d.root.Chmod(directory.name, directory.metadata.mode.Perm())
}

func (d *treeDownload) fetchEntry(entry *downloadEntry) error {
	file, err := d.allocation.Open(d.ctx, entry.path)
	if err != nil {
		return err
	}
	defer io.Closer(file).Close()
	if entry.size <= erasure.InlineLimit { // Its content has arrived, so the slot covers only local calls.
		d.writeSlots <- struct{}{}
		defer func() { <-d.writeSlots }()
	}
	parent, err := d.openParent(entry.name)
	if err != nil {
		return skipError{entry.path, err}
	}
	defer func() { _ = parent.Close() }()
	if entry.metadata.mode.IsRegular() {
		err = replaceFile(parent, path.Base(entry.name), decodeMetadata(new(file.GetInfo())), true, makeDownload(file, d.group.progress))
	} else {
		var target []byte
		if target, err = io.ReadAll(d.group.progress.wrapReader(io.LimitReader(file, maxLinkTargetLength))); err == nil {
			err = replaceLink(parent, path.Base(entry.name), string(target), entry.metadata.modTime)
		}
	}
	if errors.Is(err, errIsDirectory) || errors.Is(err, syscall.ENAMETOOLONG) {
		return skipError{entry.path, err}
	}
	return err
}

// openParent saves each operation on name a walk through its directories.
func (d *treeDownload) openParent(name string) (*os.Root, error) {
	parent, err := d.root.OpenRoot(path.Dir(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return parent, err
	}
	if err := d.root.MkdirAll(path.Dir(name), 0o777); err != nil {
		return nil, err
	}
	return d.root.OpenRoot(path.Dir(name))
}
