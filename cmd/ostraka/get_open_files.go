package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

// errOpenForWriting keeps a file whose replacement would direct a program's later writes to a deleted inode.
var errOpenForWriting = errors.New("a program has it open for writing; close it, and repeat the command")

// excludeOpenFiles turns the download of each file that is open for writing into a conflict, before the record has begun its transfer.
// If a change of file type would delete such a file, the whole command fails, because other transfers depend on that deletion.
func (d *treeDownload) excludeOpenFiles(files []*workingcopy.File) error {
	if d.policy.Force {
		return nil
	}
	root, err := os.OpenRoot(d.directory)
	if err != nil {
		return nil //nolint:nilerr // An absent directory has no open file, and createRoot reports any other error.
	}
	defer func() { _ = root.Close() }()
	for _, file := range files {
		if !needsWrite(file) || file.Local == nil || !file.Type.IsRegular() || !workingcopy.IsOpenForWriting(root, file.Name) {
			continue
		}
		if isDeletion(file) {
			return fmt.Errorf("%w: %s: %w", errWorkingCopyConflict, d.getLocalPath(file.Name), errOpenForWriting)
		}
		file.Action = workingcopy.Conflict
		d.group.reportConflict(d.getLocalPath(file.Name), errOpenForWriting.Error())
	}
	return nil
}
