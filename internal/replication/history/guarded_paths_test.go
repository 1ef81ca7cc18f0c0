package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLookupOfGuardedPrefixesIsNotQuadratic(t *testing.T) {
	// The lookups take tens of milliseconds, and a scan of all prefixes for each takes tens of seconds.
	const timeout = 10 * time.Second
	conditions := []Condition{{Kind: ConditionPrefixAbsent, Path: "outer/inner/"}, {Kind: ConditionPrefixAbsent, Path: "outer/"}}
	for index := len(conditions); index < MaxChanges; index++ {
		conditions = append(conditions, Condition{Kind: ConditionPrefixAbsent, Path: fmt.Sprintf("directory/%d/", index)})
	}
	guarded, startTime := collectGuardedPaths(conditions), time.Now()
	for _, path := range []string{"outer/", "outer/inner/a", "outer/z", "directory/7/a"} {
		require.True(t, guarded.hasPath(path), path)
	}
	for index := range MaxChanges {
		require.False(t, guarded.hasPath(fmt.Sprintf("directory/%d.txt", index)))
	}
	require.Less(t, time.Since(startTime), timeout)
}
