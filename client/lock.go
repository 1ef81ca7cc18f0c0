package client

import (
	"context"
	"errors"
	"iter"
	"math"
	"os"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The errors of locks. Each also matches ErrConflict.
var (
	// ErrLocked means that another owner holds a conflicting lock.
	ErrLocked = engine.ErrLocked
	// ErrLockLost means that another owner has broken the lock, 30 s after its last renewal. The write was not applied.
	ErrLockLost = engine.ErrLockLost
)

// ByteRange is Length bytes from Offset. A Length of 0 has no end.
type ByteRange struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// LockOptions are the optional parameters of Lock.
type LockOptions struct {
	// Shared permits other shared locks.
	Shared bool
	// Wait waits for conflicting locks until ctx ends, instead of returning ErrLocked.
	Wait bool
	// Range selects a lock like that of fcntl on a mount, and nil one like that of flock. The two kinds do not exclude each other.
	Range *ByteRange
}

// Lock is an advisory lock, which the client renews until Unlock or Close. Set it as Condition.IfLocked of each write that it protects.
type Lock struct {
	allocation *Allocation
	path       string
	lock       *engine.Lock
}

// Lock locks the file that path has when the lock is granted.
// The lock follows the file's ID, so it stays after an Edit, an Append and a Rename, but not after a Put.
func (a *Allocation) Lock(ctx context.Context, path string, options LockOptions) (*Lock, error) {
	lock, err := a.acquireLock(ctx, path, options)
	if err != nil {
		return nil, a.wrapError("lock", path, err)
	}
	return &Lock{a, path, lock}, nil
}

func (a *Allocation) acquireLock(ctx context.Context, path string, options LockOptions) (*engine.Lock, error) {
	locked := history.LockRange{Last: engine.LastLockedByte, IsExclusive: !options.Shared}
	if r := options.Range; r != nil {
		if r.Offset < 0 || r.Length < 0 || r.Length > math.MaxInt64-r.Offset {
			return nil, engine.MakeInvalidError("range has offset %d and length %d", r.Offset, r.Length)
		}
		if locked.First = uint64(r.Offset); r.Length > 0 {
			locked.Last = uint64(r.Offset + r.Length - 1)
		}
	}
	var maxWait time.Duration
	if options.Wait {
		maxWait = math.MaxInt64
	}
	query := history.Query{Kind: history.QueryFile, Path: path, HasRange: true}
	for {
		result, err := a.beginCall().Read(ctx, api.AccessWrite, coordinator.ReadOptions{Query: query})
		if err != nil {
			return nil, err
		}
		if result.Answer.File == nil {
			return nil, engine.ConvertStatus(result.Answer.Status)
		}
		lock := a.getHandle().NewLock(engine.LockOptions{
			Allocation: result.GetAllocation(), FileID: result.Answer.File.ID, Path: path, RequiresPath: true,
			ProcessID: uint32(os.Getpid()), IsByteRange: options.Range != nil,
		})
		// The previous holder may have replaced the file.
		if err := lock.AcquireRange(ctx, locked, maxWait, nil); !errors.Is(err, ErrConditionFailed) {
			return lock, err
		}
	}
}

// Unlock releases the lock, or returns ErrLockLost. After any other error, the lock expires within 30 s.
func (l *Lock) Unlock() error {
	return l.allocation.wrapError("unlock", l.path, l.lock.ReleaseRange(context.Background(), 0, engine.LastLockedByte))
}

// LockInfo describes one locked range.
type LockInfo struct {
	// Path is that which the file had when it was locked.
	Path   string `json:"path"`
	Shared bool   `json:"shared"`
	// Range is nil for a lock like that of flock.
	Range *ByteRange `json:"range,omitempty"`
	// Author is the ID of the holder's access key. AuthorName is empty if no controller answers.
	Author     string    `json:"author"`
	AuthorName string    `json:"author_name,omitempty"`
	Host       string    `json:"host"`
	ProcessID  int       `json:"process_id"`
	RenewedAt  time.Time `json:"renewed_at"`
	// Expired means that, by this machine's clock, the next conflicting request breaks the lock.
	Expired bool `json:"expired"`
}

// ListLocks iterates over the locks of the allocation, and ends after an error.
func (a *Allocation) ListLocks(ctx context.Context) iter.Seq2[LockInfo, error] {
	return func(yield func(LockInfo, error) bool) {
		names := authorNames{control: a.getEngine().GetControl(), names: map[string]string{}}
		query := history.Query{Kind: history.QueryLocks, LastFileID: engine.MaxFileID}
		for hasMore := true; hasMore; {
			answer, err := a.beginCall().RunQuery(ctx, query)
			if err != nil {
				yield(LockInfo{}, a.wrapError("list locks of", "", err))
				return
			}
			for _, lock := range answer.Locks {
				for _, locked := range lock.Ranges {
					if !yield(makeLockInfo(&lock, locked, names.findName(ctx, lock.Author)), nil) {
						return
					}
				}
				query.FirstFileID = lock.FileID + 1
			}
			hasMore = answer.Truncated
		}
	}
}

func makeLockInfo(lock *history.Lock, locked history.LockRange, authorName string) LockInfo {
	info := LockInfo{
		Path: lock.Path, Shared: !locked.IsExclusive, Author: lock.Author, AuthorName: authorName, Host: lock.Host,
		ProcessID: int(lock.ProcessID), RenewedAt: time.Unix(0, lock.RenewalTime).UTC(), Expired: lock.IsExpiredAt(time.Now().UnixNano()),
	}
	if lock.IsByteRange {
		if info.Range = (&ByteRange{Offset: int64(locked.First)}); locked.Last < engine.LastLockedByte {
			info.Range.Length = int64(locked.Last-locked.First) + 1
		}
	}
	return info
}
