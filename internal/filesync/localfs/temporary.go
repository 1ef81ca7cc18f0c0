package localfs

import (
	"crypto/rand"
	"encoding/base32"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/filesync/plan"
	"github.com/picoleta/ostraka/internal/posixattr"
)

// temporaryNamePattern captures the part that makeTemporaryPrefix returns.
var temporaryNamePattern = regexp.MustCompile(`^(\.ostraka-[A-Z2-7]{16})[A-Z2-7]{10,}$`)

// IsTemporaryName reports whether name is that of an incomplete download.
func IsTemporaryName(name string) bool { return temporaryNamePattern.MatchString(name) }

func makeTemporaryPrefix(name string) string {
	hash := xxh3.HashString128(name).Bytes()
	return ".ostraka-" + base32.StdEncoding.EncodeToString(hash[:10])
}

// MakeTemporaryName returns a new name for a download of name.
func MakeTemporaryName(name string) string { return makeTemporaryPrefix(name) + rand.Text() }

// MakeStagingName returns an unused Target.Name for the downloads that replace name by another file type.
func MakeStagingName(name string) string { return makeTemporaryPrefix(name) }

// RemoveTemporaries removes what killed downloads of names have left in directory. A file that remains only takes space.
func RemoveTemporaries(directory string, names []string) {
	isAbandoned := map[string]bool{}
	for _, name := range names {
		isAbandoned[makeTemporaryPrefix(name)], isAbandoned[makeTemporaryPrefix(MakeStagingName(name))] = true, true
	}
	children, _ := os.ReadDir(directory)
	for _, child := range children {
		if match := temporaryNamePattern.FindStringSubmatch(child.Name()); match != nil && isAbandoned[match[1]] {
			_ = os.Remove(directory + "/" + child.Name())
		}
	}
}

// Temporary is a complete download under a hidden name.
type Temporary struct {
	Name string
	// Local is read before the rename, so that an edit directly after it differs from this state.
	Local *plan.Local
}

// Content is what a download writes.
type Content struct {
	posixattr.Metadata
	// Unless IsModeExact, a download acts like cp: the umask applies to a new file, and a replaced file keeps its permissions.
	IsModeExact bool
	Write       func(io.Writer) error
}

// WriteTemporary writes content beside t.Name. After an error, nothing remains of it.
func (t *Target) WriteTemporary(content Content) (*Temporary, error) {
	previous, err := t.Parent.Lstat(t.Name)
	if err == nil && previous.IsDir() {
		return nil, fmt.Errorf("%s %w", t.getPath(t.Name), ErrIsDirectory)
	}
	name, hash, write := MakeTemporaryName(t.Name), xxh3.New(), content.Write
	content.Write = func(output io.Writer) error { return write(io.MultiWriter(output, hash)) }
	if content.Mode.Type() == fs.ModeSymlink {
		err = t.writeLink(name, &content)
	} else {
		err = t.writeFile(name, &content, previous)
	}
	if err == nil {
		err = SetModTime(t.Parent, name, content.ModTime)
	}
	var info fs.FileInfo
	if err == nil {
		info, err = t.Parent.Lstat(name)
	}
	if err != nil {
		return nil, errors.Join(err, t.removeTemporary(name))
	}
	temporary := &Temporary{Name: name, Local: NewLocal(info)}
	temporary.Local.Digest = hash.Sum128().Bytes()
	return temporary, nil
}

func (t *Target) writeLink(name string, content *Content) error {
	var target strings.Builder
	if err := content.Write(&target); err != nil {
		return err
	}
	return t.createEntry(func() error { return t.Parent.Symlink(target.String(), name) })
}

// writeFile gets a nil previous if t.Name does not exist.
func (t *Target) writeFile(name string, content *Content, previous fs.FileInfo) error {
	permissions, isModeExact := fs.FileMode(0o666), content.IsModeExact && content.HasMode
	if content.HasMode {
		permissions = content.Mode.Perm()
	}
	isReplacement := previous != nil && previous.Mode().IsRegular()
	if isReplacement && !isModeExact {
		permissions = previous.Mode().Perm() // A private file stays private.
	}
	var file *os.File
	err := t.createEntry(func() (err error) {
		file, err = t.Parent.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
		return err
	})
	if err != nil {
		return err
	}
	err = content.Write(file)
	if err == nil && (isReplacement || isModeExact) {
		err = file.Chmod(permissions)
	}
	if err == nil && isReplacement {
		err = file.Sync() // A power loss must not destroy both the old and the new content.
	}
	return errors.Join(err, file.Close())
}

func (t *Target) createEntry(create func() error) error {
	if err := t.changeParent(create); err != nil {
		return fmt.Errorf("create %s: %w", t.getPath(t.Name), err)
	}
	return nil
}

func (t *Target) removeTemporary(name string) error {
	if err := t.changeParent(func() error { return t.Parent.Remove(name) }); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
