package workingcopy

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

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

// MarkDeletion is MarkTransfer before the deletion of a stored file, whose local directory may be gone too.
func (r *Record) MarkDeletion(f *File) {
	local := &Local{ChangeTime: time.Now().UnixNano()}
	if f.Base != nil {
		local = &f.Base.Local
	}
	key := getDirectoryKey(r.makeKey(f))
	for key != r.prefix && !isDirectory(r.getLocalPath(key)) {
		key = getParentKey(key)
	}
	MarkTransfer(filepath.Dir(r.path), r.getLocalPath(key), local)
}

func isDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir()
}

// hasDeletionMark reports whether another account may have deleted the stored file of f after its Base. Its caller holds r.mutex.
func (r *Record) hasDeletionMark(f *File) bool {
	key := getDirectoryKey(r.makeKey(f))
	for owner := r.findScope(key); ; key = getParentKey(key) {
		if markedTime := readAccountMark(filepath.Dir(r.path), r.getLocalPath(key)).earlierTime; markedTime >= max(f.Base.Local.ChangeTime, 1) {
			return true
		}
		if key == owner.key {
			return false
		}
	}
}
