package test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func TestFileReadsBackThroughEveryInterfaceAndAfterSIGKILL(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.MustRun("allocation", "create", "archive")
	files := map[string][]byte{}
	writeFiles := func(directory string) {
		for _, writer := range newFrontends(t, c, "archive") {
			for _, size := range []int64{0, 1, inlineSize, erasure.InlineLimit, erasure.InlineLimit + 1, stagedSize} {
				path := fmt.Sprintf("%s/%s/%d bytes é+%%", directory, writer.name, size)
				files[path] = makeContent(path, size)
				require.NoError(t, writer.put(path, files[path], false), path)
			}
		}
	}
	readFiles := func() {
		for _, reader := range newFrontends(t, c, "archive") {
			for path, expected := range files {
				actual, err := reader.get(path)
				require.NoError(t, err, "%s through %s", path, reader.name)
				requireContent(t, expected, actual, path+" through "+reader.name)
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
