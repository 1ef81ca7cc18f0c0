package apply

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

type silentProgress struct{ Progress }

func (silentProgress) AddDone(_, _ int64) {}

func (silentProgress) PrintMessage(string, ...any) {}

func TestUnavailableContentStopsNoOtherDownload(t *testing.T) {
	d := &Download{Transfer: &Transfer{Group: NewGroup(silentProgress{})}}
	for _, result := range []error{fmt.Errorf("stripe 0: %w", client.ErrUnavailable), nil} {
		require.True(t, d.Group.StartTask(0, 1, func() error { return d.classifyLocalError(&plan.File{Name: "take"}, result) }))
		require.NoError(t, d.Group.WaitForTasks())
	}
	require.Equal(t, Summary{FileCount: 1, ByteCount: 1, SkippedCount: 1, UnavailableCount: 1}, d.Group.Summary)
}
