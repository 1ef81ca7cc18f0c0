//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// timeLayout has no colon, which Windows and macOS clients of a share cannot use.
	timeLayout         = "20060102T150405Z"
	maxAuthorLength    = 32
	maxExtensionLength = 32
	maxConflictNames   = 1000
)

// makeConflictName returns NAME.conflict-AUTHOR-TIME.EXTENSION, with index after the time from 2 on. It shortens NAME to fit.
func makeConflictName(name, author string, now time.Time, index int) string {
	extension := path.Ext(name)
	if extension == name || len(extension) > maxExtensionLength {
		extension = ""
	}
	author = strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) || character == '-' {
			return character
		}
		return '_'
	}, author)
	suffix := ".conflict-" + truncateText(author, maxAuthorLength) + "-" + now.UTC().Format(timeLayout)
	if index > 1 {
		suffix += fmt.Sprintf("-%d", index)
	}
	return truncateText(strings.TrimSuffix(name, extension), maxNameLength-len(suffix)-len(extension)) + suffix + extension
}

func truncateText(text string, maxLength int) string {
	if len(text) <= maxLength {
		return text
	}
	return strings.ToValidUTF8(text[:maxLength], "")
}

// createConflictCopy calls create with conflict names for name until one is not taken.
func (f *fileSystem) createConflictCopy(name string, create func(copyName string) error) (copyName string, err error) {
	for index := 1; index <= maxConflictNames; index++ {
		copyName = makeConflictName(name, f.author, time.Now(), index)
		if err = create(copyName); !isNameTaken(err) {
			break
		}
	}
	return copyName, err
}

// commitConflictCopy stores the edit of n beside its file. n then is that copy, so the later writes of its handles make no other.
func (f *fileSystem) commitConflictCopy(ctx context.Context, n *node) error {
	var name, conflictPath string
	var stored stamp
	var parent *node
	f.runLocked(func() {
		parent, name, conflictPath, stored = n.parent, n.name, n.getPath(), n.entry.stamp
		n.detachFromParent()
		n.entry.stamp = stamp{fileID: makeFileID(rand.Uint64())}
	})
	copyName, err := f.createConflictCopy(name, func(copyName string) error {
		f.runLocked(func() { n.name = copyName })
		for {
			if err := f.commitDraft(ctx, n, replaceBase); !errors.Is(err, errHiddenPath) {
				return err
			}
			f.runLocked(func() { n.parent = n.parent.parent })
		}
	})
	if err != nil {
		f.runLocked(func() { n.parent, n.name, n.entry.stamp = parent, name, stored })
		return fmt.Errorf("store the conflict copy: %w", err)
	}
	f.runLocked(func() {
		n.failure = errConflict
		n.volume.bases.recordConflict(conflictPath, getSender(ctx))
		n.volume.bases.recordHiddenConflict(conflictPath, getSender(ctx), n.savingOwner)
		n.volume.bases.recordFailure(conflictPath, getSender(ctx), stored, syscall.ESTALE)
	})
	f.reportConflict(n.volume, conflictPath, copyName)
	return nil
}

// keepRenamedFile copies source beside the file that its rename may not replace. Repeated renames make one copy.
func (f *fileSystem) keepRenamedFile(ctx context.Context, source, parent *node, name string) (copyName string, err error) {
	var isCopied bool
	if f.runLocked(func() { isCopied = source.copiedStamp == source.entry.stamp }); isCopied {
		return "", nil
	}
	return f.createConflictCopy(name, func(copyName string) error {
		return f.commitInDirectories(ctx, []*node{parent}, sharedWeight, func(m *engine.Mutation) {
			copyPath := parent.getPath() + copyName
			requireAbsentName(m, copyPath)
			m.AddChange(history.Change{Kind: history.ChangeCopy, Source: source.getPath(), Path: copyPath + source.entry.suffix})
		}, func(*history.Result) { source.copiedStamp = source.entry.stamp })
	})
}

// refuseNameChange ends a rename or an unlink that would discard an unseen version of conflictPath.
func (f *fileSystem) refuseNameChange(v *volume, sender process, conflictPath, copyName string) error {
	f.runLocked(func() {
		v.bases.recordConflict(conflictPath, sender)
		v.bases.recordHiddenConflict(conflictPath, sender, process{})
	})
	f.reportConflict(v, conflictPath, copyName)
	return errConflict
}

// reportConflict exists because many applications ignore the errors of close.
func (f *fileSystem) reportConflict(v *volume, conflictPath, copyName string) {
	f.metrics.conflictCount.Add(1)
	f.config.Logger.Warn("conflict: the file has changed since this program read it, and was left as it is",
		"path", v.Handle.GetName()+"/"+conflictPath, "conflict_copy", copyName)
}
