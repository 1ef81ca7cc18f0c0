//go:build linux

package locks

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnlockSavesOnlyWhatItsNameRefersTo(t *testing.T) {
	for _, c := range []struct {
		lockedPath, changedPath string
		// lastKind is the last ChangeKind that is guarded.
		lastKind ChangeKind
	}{
		{"a/clips.db", "a/clips.db-journal", RewriteChange},
		{"a/clips.db", "a/clips.db-wal", RewriteChange},
		{"a/clips.db", "a/clips.db.index", RewriteChange},
		{"a/clips.db", "a/journal", RewriteChange},
		{"a/queue.json.lock", "a/queue.json", RewriteChange},
		{"a/.queue.LCK", "a/queue.json", RewriteChange},
		{"a/.history.lock", "a/.history", RewriteChange},
		{"a/door_lock", "a/door_lock-journal", RewriteChange},
		{"a/.state.json.lock", "a/.state.index", UpdateChange},
		{"a/clips.dbf", "a/clips.ndx", UpdateChange},
		{"a/LOCK", "a/counter", UpdateChange},
		{"a/.lock", "a/tables/1", UpdateChange},
		{"lock", "a/counter", UpdateChange},
		{"a/lock", "b/counter", AppendChange},
		{"a/clips.db", "b/clips.db-journal", AppendChange},
		{"a/clips.db", "a/journal.txt", AppendChange},
		{"a/cut.lock", "a/cutaway.wav", AppendChange},
		{"a/cut.lock", "a/cut.d/file", AppendChange},
		{"a/take-1", "a/take-1-approved.wav", AppendChange},
		{"a/clock", "a/counter", AppendChange},
		{"a/.history", "a/.profile", AppendChange},
		{"settings/recent-files.lock", "exports/cut.edl", AppendChange},
	} {
		for _, kind := range []ChangeKind{AppendChange, UpdateChange, RewriteChange} {
			assert.Equal(t, kind <= c.lastKind, IsGuardedPath(c.lockedPath, c.changedPath, kind), "%+v, kind %d", c, kind)
		}
	}
}
