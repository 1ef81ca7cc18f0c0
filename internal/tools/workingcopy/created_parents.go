package workingcopy

import (
	"io/fs"
	"os"

	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// RestoreParentPermissions follows a download that has created the Location's directory and its parents, createdCount in all.
// It gives those above the Location their recorded permissions, because the default ones would count as a chmod.
func (r *Record) RestoreParentPermissions(createdCount int) error {
	if createdCount == 0 || !hasDatabase(r.path) {
		return nil
	}
	r.mutex.Lock()
	top := *r.scopes[r.prefix]
	r.mutex.Unlock()
	return runTransaction(r.path, false, func(transaction *bbolt.Tx) error {
		bucket := top.findBucket(transaction)
		for key := r.prefix; bucket != nil && createdCount > 0 && key != top.key; key, createdCount = getParentKey(key), createdCount-1 {
			var base Base
			isLocation := key == r.prefix && r.name == ""
			if value := bucket.Get([]byte(key)); isLocation || value == nil || codec.Decode(value, &base) != nil {
				continue
			}
			if err := setPermissions(r.getLocalPath(key), base.Local.Mode); err != nil {
				return err
			}
		}
		return nil
	})
}

// setPermissions keeps the setgid and sticky bits of directory, which a Base does not have.
func setPermissions(directory string, mode fs.FileMode) error {
	info, err := os.Lstat(directory)
	if err != nil || !info.IsDir() || info.Mode().Perm() == mode.Perm() {
		return err
	}
	return os.Chmod(directory, info.Mode()&^fs.ModePerm|mode.Perm())
}
