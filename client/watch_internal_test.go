package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

func TestCopyOfAnEarlierVersionIsAPutEvent(t *testing.T) {
	var entry history.LogEntry
	entry.Results = []history.Result{{Status: history.StatusOK, FileCount: 2}}
	entry.Batch.Operations = []history.Operation{{Changes: []history.Change{
		{Kind: history.ChangeCopy, Path: "current", Source: "cut"}, {Kind: history.ChangeCopyVersion, Path: "earlier", Source: "cut", Version: 1},
	}}}
	events := listEvents(&entry, "")
	require.Len(t, events, 2)
	require.Equal(t, []string{"copy", "cut", "put", ""}, []string{events[0].Kind, events[0].Source, events[1].Kind, events[1].Source})
}
