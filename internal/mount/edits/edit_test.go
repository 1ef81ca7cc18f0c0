//go:build linux

package edits

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

func beginTestEdit(t *testing.T, begin func(*content.Draft, *tree.Entry, procfs.Process) *Edit, stored *tree.Entry) *Edit {
	stored.Content = content.NewVersion(new(content.Store).MakeSource(engine.ReadFile{}), nil)
	draft := content.NewDraft(stored.Content, nil, &content.SpoolSpace{Directory: t.TempDir(), MaxMemoryBytes: 1 << 20})
	draft.Truncate(stored.Size)
	return begin(draft, stored, procfs.Process{})
}

func TestStateAfterEachSequenceOfEvents(t *testing.T) {
	events := map[string]func(*Edit){
		"append": func(e *Edit) { e.RecordChange(procfs.Process{}, true) },
		"write":  func(e *Edit) { e.RecordChange(procfs.Process{}, false) },
		"unseen": (*Edit).MarkOutdated, "conflict": (*Edit).RecordConflict, "pruning": (*Edit).MarkPartial,
	}
	for sequence, expected := range map[string]state{
		"create": stateCreating, "create append": stateReplacing, "create conflict": stateRefused,
		"create write conflict": stateOutdated, "open append append": stateAppending, "open append write append": stateReplacing,
		"open append conflict": stateRefused, "open append conflict write": stateRefused, "open unseen write": stateOutdated,
		"open write conflict conflict": stateOutdated, "open write pruning conflict write": statePartial,
	} {
		names := strings.Fields(sequence)
		e := beginTestEdit(t, NewCreation, new(tree.Entry))
		if names[0] == "open" {
			e = beginTestEdit(t, New, &tree.Entry{Stamp: tree.Stamp{FileID: 1, ContentVersion: 1}})
		}
		for _, name := range names[1:] {
			events[name](e)
		}
		assert.Equal(t, expected, e.state, sequence)
		assert.Equal(t, expected == stateReplacing || expected == stateOutdated, e.MayWinAsLastWriter(), sequence)
	}
}

func TestShortenedFileIsNeverAnUpdateInPlaceAgain(t *testing.T) {
	e := beginTestEdit(t, New, &tree.Entry{Stamp: tree.Stamp{FileID: 1, ContentVersion: 1}, Size: 10})
	for _, step := range []struct {
		size      int64
		isInPlace bool
	}{{10, true}, {20, true}, {15, false}, {30, false}} {
		e.Draft.Truncate(step.size)
		e.HasFailed = true
		e.RecordChange(procfs.Process{}, false)
		require.Equal(t, step.isInPlace, e.IsUpdateInPlace(), "size %d", step.size)
		require.Equal(t, step.size, e.Size)
		require.False(t, e.HasFailed, "a change permits another save")
	}
}
