package cli

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// A signal to a pipeline also ends the producer, so put gets the signal and the end of its input at once.
func TestInterruptedPipelineStoresNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for name, endsInput := range map[string]bool{"ended": true, "stalled": false} {
		allocation := harness.CreateAllocation(t, c, name)
		harness.PutFile(t, allocation, "archive", []byte("complete"))
		upload := c.NewCommand("put", "-", name+"/archive")
		input, err := upload.StdinPipe()
		require.NoError(t, errors.Join(err, upload.Start()))
		_, err = io.Copy(input, harness.NewContentReader(name, 2*harness.LargeFileSize))
		require.NoError(t, errors.Join(err, upload.Process.Signal(syscall.SIGTERM)))
		if endsInput {
			require.NoError(t, input.Close())
		}
		require.ErrorContains(t, upload.Wait(), "signal: terminated")
		require.Equal(t, "complete", c.MustRun("get", name+"/archive", "-"))
		hasAbort := false
		for record, err := range allocation.Log(t.Context()) {
			require.NoError(t, err)
			for _, operation := range record.Operations {
				hasAbort = hasAbort || operation.Changes[0].Kind == history.ChangeAbortBlob.String()
			}
		}
		require.True(t, hasAbort, "the process must free its stripes")
	}
}

func TestDownloadLeavesAFileThatIsOpenForWriting(t *testing.T) {
	t.Parallel()
	runCopyPairChecks(t, map[string]func(*copyPair){"open-writer": func(p *copyPair) {
		// Unlike a descriptor of this process, that of a child is not inherited by the commands of parallel tests.
		writer := exec.Command("sh", "-c", `exec 3>>a 4<b && echo && read line`)
		writer.Dir = p.second
		input, inputErr := writer.StdinPipe()
		output, outputErr := writer.StdoutPipe()
		require.NoError(p, errors.Join(inputErr, outputErr, writer.Start()))
		defer input.Close()
		_, err := output.Read(make([]byte, 1))
		require.NoError(p, err)
		if !localfs.IsOpenForWriting(p.second + "/a") {
			p.Skip("the filesystem does not show writers")
		}
		p.writeFile(p.first, "a", "a1")
		p.writeFile(p.first, "b", "b1")
		p.put(0, p.first)
		// After a refusal, this new change time must not look like an undo.
		require.NoError(p, os.Link(filepath.Join(p.second, "a"), filepath.Join(p.TempDir(), "link")))
		require.Contains(p, p.get(harness.ExitConflict, p.second, "--dry-run").Stderr, "open for writing")
		require.Contains(p, p.get(harness.ExitConflict, p.second).Stderr, "open for writing")
		require.Equal(p, map[string]string{"a": "a0", "b": "b1", "sub/c": "c0"}, readTree(p.T, p.second))

		_, err = input.Write([]byte("\n"))
		require.NoError(p, errors.Join(err, writer.Wait()))
		p.get(0, p.second)
		require.Equal(p, readTree(p.T, p.first), readTree(p.T, p.second))
	}})
}
