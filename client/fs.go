package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/replication/history"
)

var errIsDirectory = errors.New("is a directory")

// FS returns a read-only view that uses ctx for all calls, and implements fs.StatFS.
//
// A directory is a prefix that ends with "/". A file hides a directory of the same name, and
// paths that fs.ValidPath refuses are absent. The Sys method of a file's fs.FileInfo returns its FileInfo, without attributes.
func (a *Allocation) FS(ctx context.Context) fs.FS { return &fileSystem{ctx: ctx, allocation: a} }

type fileSystem struct {
	ctx        context.Context
	allocation *Allocation
}

func (s *fileSystem) Open(name string) (fs.File, error) {
	var file *File
	isDirectory, err := s.lookUpName("open", name, func() (err error) {
		file, err = s.allocation.Open(s.ctx, name)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case isDirectory:
		return &directory{system: s, name: name}, nil
	default:
		return regularFile{file}, nil
	}
}

func (s *fileSystem) Stat(name string) (fs.FileInfo, error) {
	info := FileInfo{Path: name}
	isDirectory, err := s.lookUpName("stat", name, func() error {
		found, err := s.allocation.Stat(s.ctx, name)
		if err == nil {
			info = found
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return entryInfo{FileInfo: info, IsPrefix: isDirectory}, nil
}

// lookUpName tries readFile, and then the directory of that name.
func (s *fileSystem) lookUpName(action, name string, readFile func() error) (isDirectory bool, err error) {
	switch {
	case !fs.ValidPath(name):
		err = fs.ErrInvalid
	case len(name) > history.MaxPathLength:
		err = fs.ErrNotExist
	case name == ".":
		isDirectory = true
	default:
		err = readFile()
		isDirectory = errors.Is(err, ErrNotFound)
	}
	if isDirectory {
		err = s.checkDirectory(name)
	}
	if err != nil {
		return false, &fs.PathError{Op: action, Path: name, Err: err}
	}
	return isDirectory, nil
}

func (s *fileSystem) checkDirectory(name string) error {
	if len(name) == history.MaxPathLength {
		return fs.ErrNotExist
	}
	page, err := s.allocation.ListPage(s.ctx, ListOptions{Prefix: getDirectoryPrefix(name), PageSize: 1, WithoutVersion: true})
	if err == nil && len(page.Entries) == 0 && name != "." {
		return fs.ErrNotExist
	}
	return err
}

func getDirectoryPrefix(name string) string {
	if name == "." {
		return ""
	}
	return name + "/"
}

func (s *fileSystem) listDirectory(name string) ([]fs.DirEntry, error) {
	prefix, entries := getDirectoryPrefix(name), []fs.DirEntry{}
	for entry, err := range s.allocation.List(s.ctx, ListOptions{Prefix: prefix, Delimiter: "/"}) {
		if err != nil {
			return nil, &fs.PathError{Op: "readdir", Path: name, Err: err}
		}
		if child := strings.TrimSuffix(entry.Path[len(prefix):], "/"); child != "." && fs.ValidPath(child) {
			entries = append(entries, fs.FileInfoToDirEntry(entryInfo(entry)))
		}
	}
	// "a/" follows "a.txt" in a listing, but "a" precedes it. The stable sort keeps a file before the directory that it hides.
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int { return cmp.Compare(a.Name(), b.Name()) })
	return slices.CompactFunc(entries, func(a, b fs.DirEntry) bool { return a.Name() == b.Name() }), nil
}

type regularFile struct{ *File }

func (f regularFile) Stat() (fs.FileInfo, error) { return entryInfo{FileInfo: f.info}, nil }

type directory struct {
	system *fileSystem
	name   string
	// unread is nil until the first ReadDir.
	unread []fs.DirEntry
}

func (d *directory) Stat() (fs.FileInfo, error) {
	return entryInfo{FileInfo: FileInfo{Path: d.name}, IsPrefix: true}, nil
}

func (d *directory) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: d.name, Err: errIsDirectory}
}

func (d *directory) Close() error { return nil }

func (d *directory) ReadDir(count int) (entries []fs.DirEntry, err error) {
	if d.unread == nil {
		if d.unread, err = d.system.listDirectory(d.name); err != nil {
			return nil, err
		}
	}
	if count > 0 && len(d.unread) == 0 {
		return nil, io.EOF
	}
	if count <= 0 || count > len(d.unread) {
		count = len(d.unread)
	}
	entries, d.unread = d.unread[:count:count], d.unread[count:]
	return entries, nil
}

// entryInfo implements fs.FileInfo.
type entryInfo Entry

func (e entryInfo) Name() string       { return path.Base(e.Path) }
func (e entryInfo) Size() int64        { return e.FileInfo.Size }
func (e entryInfo) ModTime() time.Time { return e.FileInfo.ModTime }
func (e entryInfo) IsDir() bool        { return e.IsPrefix }

func (e entryInfo) Mode() fs.FileMode {
	if e.IsPrefix {
		return fs.ModeDir | 0o555
	}
	return 0o444
}

func (e entryInfo) Sys() any {
	if e.IsPrefix {
		return nil
	}
	e.Attributes = nil // A listing has none, and both must agree.
	return e.FileInfo
}
