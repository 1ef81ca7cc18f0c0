package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// The examples need a cluster, so they have no "Output" comment and run from here. The test replaces os.Stdout, so it is not parallel.
func TestExamples(t *testing.T) {
	t.Setenv("OSTRAKA_CONFIG", clustertest.Start(t, clustertest.Options{Controllers: 1}).GetManifest().Config)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = output

	Example()
	ExampleCondition()
	ExampleBatch()
	ExampleAllocation_List()
	ExampleAllocation_FS()
	ExampleAllocation_Restore()

	actual, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.Equal(t, "first take\n9 bytes\nnotes.txt\nrender/\nshots/\n[render/0000.exr render/0001.exr]\ndeleted: first take\n",
		string(actual))
}
