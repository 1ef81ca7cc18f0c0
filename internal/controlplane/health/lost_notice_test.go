package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestNoticeOfALostEarlierVersionAllowsForARename(t *testing.T) {
	b := &statusBuilder{Status: new(api.Status)}
	b.UnrebuildableFiles = []api.UnrebuildableFile{{Allocation: "film", Path: "draft", Kind: api.KindEarlierVersion}}
	b.checkRepair()
	require.Len(t, b.Findings, 1)
	require.Contains(t, b.Findings[0].NextStep, "a renamed or copied file can have this content")
	require.NotContains(t, b.Findings[0].NextStep, "--retention")
}
