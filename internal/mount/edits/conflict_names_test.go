//go:build linux

package edits

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/mount/tree"
)

func TestConflictNamesAreValid(t *testing.T) {
	now := time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
	require.Equal(t, "a.b.conflict-al_ice-20270102T030405Z.edl", makeConflictName("a.b.edl", "al/ice", now, 1))
	require.Equal(t, ".profile.conflict-bob-20270102T030405Z-2", makeConflictName(".profile", "bob", now, 2))
	long := makeConflictName(strings.Repeat("é", 125)+".mov", strings.Repeat("é", 100), now, 1)
	require.True(t, len(long) <= tree.MaxNameLength && utf8.ValidString(long) && strings.HasSuffix(long, ".mov"), long)
}
