//go:build linux

package mount

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnlockSavesOnlyWhatItsNameRefersTo(t *testing.T) {
	for _, c := range []struct {
		lockedPath, changedPath string
		// lastKind is the last changeKind that is guarded.
		lastKind changeKind
	}{
		{"a/clips.db", "a/clips.db-journal", rewriteChange},
		{"a/clips.db", "a/clips.db-wal", rewriteChange},
		{"a/clips.db", "a/clips.db.index", rewriteChange},
		{"a/clips.db", "a/journal", rewriteChange},
		{"a/queue.json.lock", "a/queue.json", rewriteChange},
		{"a/.queue.LCK", "a/queue.json", rewriteChange},
		{"a/clips.dbf", "a/clips.ndx", updateChange},
		{"a/LOCK", "a/counter", updateChange},
		{"a/.lock", "a/tables/1", updateChange},
		{"lock", "a/counter", updateChange},
		{"a/lock", "b/counter", appendChange},
		{"a/clips.db", "b/clips.db-journal", appendChange},
		{"a/clips.db", "a/journal.txt", appendChange},
		{"a/cut.lock", "a/cutaway.wav", appendChange},
		{"a/cut.lock", "a/cut.d/file", appendChange},
		{"a/take-1", "a/take-1-approved.wav", appendChange},
		{"a/clock", "a/counter", appendChange},
		{"a/.history", "a/.profile", appendChange},
		{"settings/recent-files.lock", "exports/cut.edl", appendChange},
	} {
		for _, kind := range []changeKind{appendChange, updateChange, rewriteChange} {
			assert.Equal(t, kind <= c.lastKind, isGuardedPath(c.lockedPath, c.changedPath, kind), "%+v, kind %d", c, kind)
		}
	}
}
