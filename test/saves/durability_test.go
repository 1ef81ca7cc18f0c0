package saves

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestFileReadsBackThroughEveryInterfaceAndAfterSIGKILL(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.MustRun("allocation", "create", "archive")
	files := map[string][]byte{}
	writeFiles := func(directory string) {
		for _, writer := range harness.NewFrontends(t, c, "archive") {
			for _, size := range []int64{0, 1, harness.InlineSize, erasure.InlineLimit, erasure.InlineLimit + 1, harness.StagedSize} {
				path := fmt.Sprintf("%s/%s/%d bytes é+%%", directory, writer.Name, size)
				files[path] = harness.MakeContent(path, size)
				require.NoError(t, writer.Put(path, files[path], false), path)
			}
		}
	}
	readFiles := func() {
		for _, reader := range harness.NewFrontends(t, c, "archive") {
			for path, expected := range files {
				actual, err := reader.Get(path)
				require.NoError(t, err, "%s through %s", path, reader.Name)
				harness.RequireContent(t, expected, actual, path+" through "+reader.Name)
			}
		}
	}

	writeFiles("early")
	readFiles()

	// These are acknowledged directly before the kill, so no background flush can hide a missing sync of the log.
	writeFiles("late")
	c.Kill(c.GetManifest().GetNames()...)
	c.Up()
	readFiles()
}
