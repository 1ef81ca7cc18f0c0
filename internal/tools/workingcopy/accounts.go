package workingcopy

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// accountAttribute is on a directory, and has an accountMark. One account's transfer outdates the Bases in all other accounts' records.
const accountAttribute = "user.ostraka.account"

const accountMarkFormat = "%x %d %d"

// accountMark has the latest ChangeTime among the files that account has transferred, and among those of the accounts before it.
type accountMark struct {
	account                 uint64
	changeTime, earlierTime int64
}

func hashAccount(recordDirectory string) uint64 {
	return xxh3.HashString(fmt.Sprint(os.Getuid(), " ", filepath.Clean(recordDirectory)))
}

// readAccountMark returns the mark of directory as the account of recordDirectory continues it.
func readAccountMark(recordDirectory, directory string) (mark accountMark) {
	value, _ := readAttribute(directory, accountAttribute)
	_, _ = fmt.Sscanf(string(value), accountMarkFormat, &mark.account, &mark.changeTime, &mark.earlierTime) // Most directories have none.
	if account := hashAccount(recordDirectory); account != mark.account {
		return accountMark{account: account, earlierTime: max(mark.changeTime, mark.earlierTime)}
	}
	return mark
}

// MarkTransfer tells other accounts that their Bases of the files in directory may be outdated, up to the ChangeTime of local.
func MarkTransfer(recordDirectory, directory string, local *Local) {
	directory += "/." // It can be a symbolic link.
	if mark := readAccountMark(recordDirectory, directory); mark.changeTime < local.ChangeTime {
		value := fmt.Appendf(nil, accountMarkFormat, mark.account, local.ChangeTime, mark.earlierTime)
		_ = unix.Lsetxattr(directory, accountAttribute, value, 0) // An upload needs no write access to its directory.
	}
}

// MarkDeletion tells other accounts that they share the working copy, before the deletion of the stored file of f.
// The directory of f can be gone, and the top one can be read-only, so it marks both. The mark outdates no Base.
func (r *Record) MarkDeletion(f *File) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := getDirectoryKey(r.makeKey(f))
	for _, markedKey := range []string{key, r.findScope(key).key} {
		MarkTransfer(filepath.Dir(r.path), r.getLocalPath(markedKey), &Local{ChangeTime: 1})
	}
}

// hasOtherAccount reports whether another account has marked a directory above f.
func (r *Record) hasOtherAccount(f *File) bool {
	for key := getDirectoryKey(r.makeKey(f)); ; key = getParentKey(key) {
		isMarked := readAccountMark(filepath.Dir(r.path), r.getLocalPath(key)+"/.").earlierTime != 0
		if isMarked || key == r.anchor.key {
			return isMarked
		}
	}
}
