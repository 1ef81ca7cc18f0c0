package http1

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// ffmpeg takes this early end for that of its input. See journal/bugs/paused-download-truncates-transcode.md.
func TestKnownBugPausedDownloadEndsEarly(t *testing.T) {
	const pauseDuration = 130 * time.Second
	synctest.Test(t, func(t *testing.T) {
		pipe := servePipe(t)
		_, err := io.WriteString(pipe, emptyGet)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(pipe), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		time.Sleep(pauseDuration)
		_, err = io.Copy(io.Discard, response.Body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, "the download continues: remove its row from the fault model")
	})
}
