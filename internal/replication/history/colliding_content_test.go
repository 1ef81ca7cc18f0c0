package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Only a write of over 25 ms compares the bytes itself, before its commit: journal/bugs/equal-md5-hides-conflict.md.
func TestKnownBugEqualMD5HidesConflictFromMembers(t *testing.T) {
	r := newTestReplica(t)
	// The contents are a published MD5 collision.
	first := r.newOperation(makePut("a", "TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"))
	second := r.newOperation(makePut("a", "TEXTCOLLBYfGiJUETHQ4hEcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"))
	require.Equal(t, StatusOK, r.commitOperation(first).Status)
	require.Equal(t, StatusOK, r.commitOperation(second).Status, "the bug is fixed: expect StatusConflict, and update the README")
	t.Skip("known bug: the members take different content with an equal MD5 for equal, and report no conflict")
}
