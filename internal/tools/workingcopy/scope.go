package workingcopy

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
)

const (
	// scopeBucketPrefix starts the name of each scope's bucket. A new encoding of Base needs a new prefix.
	scopeBucketPrefix = "bases-2 "
	// maxScopeCount bounds the scopes of one path and host, because a job may create its directory anew for each run.
	maxScopeCount = 8
)

// The keys of Bases start with a slash, so they never equal these.
var (
	// hostKey has the name of the host that last saved the scope.
	hostKey = []byte("host")
	// trackedKey exists once a command has run on the whole directory.
	trackedKey = []byte("tracked")
)

// directoryStatus describes the directory that is at a path now.
type directoryStatus struct {
	// identity differs between directories that have one path in turn, or on different machines. It is empty if there is none.
	identity    string
	isMountRoot bool
	// birthTime is in Unix nanoseconds, or 0 if it is unknown.
	birthTime int64
}

// scope is a directory that owns the Bases below it: the top of a working copy, or a mount point in one.
// Its Bases apply only while that same directory is at its path.
type scope struct {
	// key is that of the directory, and ends with a slash.
	key string
	directoryStatus
}

func (s *scope) makeBucketName() []byte {
	return []byte(scopeBucketPrefix + s.key + "\x00" + s.identity)
}

// findBucket returns nil if the scope was never saved.
func (s *scope) findBucket(transaction *bbolt.Tx) *bbolt.Bucket {
	return transaction.Bucket(s.makeBucketName())
}

// getDirectoryKey returns the key of a directory itself, and for another file type that of its parent.
func getDirectoryKey(key string) string { return key[:strings.LastIndexByte(key, '/')+1] }

// getLocalPath accepts any key at or below r.anchor.
func (r *Record) getLocalPath(key string) string {
	return r.anchor.directory + "/" + strings.TrimRight(key[len(r.anchor.key):], "/\x00")
}

func (r *Record) statScope(key string) *scope {
	return &scope{key: key, directoryStatus: statDirectory(r.getLocalPath(key))}
}

// findTopScope returns the scope of the Location's directory: its own, or that of a working copy around it on the same mount.
func (r *Record) findTopScope(transaction *bbolt.Tx) *scope {
	own := r.statScope(r.prefix)
	unsaved := own
	for candidate := own; ; candidate = r.statScope(getDirectoryKey(candidate.key[:len(candidate.key)-1])) {
		if bucket := candidate.findBucket(transaction); bucket != nil && (candidate == own || bucket.Get(trackedKey) != nil) {
			return candidate
		}
		if isTrackedWithoutScope(transaction, candidate.key) {
			unsaved = candidate
		}
		if candidate.isMountRoot || candidate.key == r.anchor.key {
			return unsaved
		}
	}
}

// findScope returns the owner of a key below r.prefix. Its caller holds r.mutex, or runs alone.
func (r *Record) findScope(key string) *scope {
	key = getDirectoryKey(key)
	if r.scopes[key] == nil {
		owner := r.statScope(key)
		if !owner.isMountRoot {
			owner = r.findScope(key[:len(key)-1])
		}
		r.scopes[key] = owner
	}
	return r.scopes[key]
}

// listInnerScopes returns the saved scopes below the Location whose directories are still at their paths, outermost first.
func (r *Record) listInnerScopes(transaction *bbolt.Tx) (inner []*scope) {
	for name := range scanPrefix(transaction.Cursor(), scopeBucketPrefix+r.prefix+r.name) {
		key := name[len(scopeBucketPrefix):strings.LastIndexByte(name, 0)]
		if key == r.prefix || !r.hasKey(key) {
			continue
		}
		if candidate := r.statScope(key); string(candidate.makeBucketName()) == name {
			inner = append(inner, candidate)
		}
	}
	return inner
}

// openBucket creates the scope's bucket if necessary. A bucket's sequence is the time of its last save.
func (s *scope) openBucket(transaction *bbolt.Tx) (*bbolt.Bucket, error) {
	host, _ := os.Hostname() // Without a name, the scope only shares maxScopeCount with other such hosts.
	if s.findBucket(transaction) == nil {
		if err := s.evictOldestScope(transaction, []byte(host)); err != nil {
			return nil, err
		}
	}
	bucket, err := transaction.CreateBucketIfNotExists(s.makeBucketName())
	if err != nil {
		return nil, err
	}
	return bucket, errors.Join(bucket.Put(hostKey, []byte(host)), bucket.SetSequence(uint64(time.Now().UnixNano())))
}

func (s *scope) evictOldestScope(transaction *bbolt.Tx, host []byte) error {
	var names [][]byte
	for name := range scanPrefix(transaction.Cursor(), scopeBucketPrefix+s.key+"\x00") {
		if bytes.Equal(transaction.Bucket([]byte(name)).Get(hostKey), host) {
			names = append(names, []byte(name))
		}
	}
	if len(names) < maxScopeCount {
		return nil
	}
	return transaction.DeleteBucket(slices.MinFunc(names, func(a, b []byte) int {
		return cmp.Compare(transaction.Bucket(a).Sequence(), transaction.Bucket(b).Sequence())
	}))
}

func (s *scope) deleteBucket(transaction *bbolt.Tx) error {
	if err := transaction.DeleteBucket(s.makeBucketName()); !errors.Is(err, bbolterrors.ErrBucketNotFound) {
		return err
	}
	return nil
}

func isOnOtherDevice(info os.FileInfo, otherPath string) bool {
	other, err := os.Stat(otherPath)
	return err == nil && other.Sys().(*syscall.Stat_t).Dev != info.Sys().(*syscall.Stat_t).Dev
}
