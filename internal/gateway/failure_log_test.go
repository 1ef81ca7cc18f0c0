package gateway

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/gateway/http1"
)

func TestBurstOfFailuresLogsEachIDInFewLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failureCount = 2500
		var output strings.Builder
		log := newFailureLog(slog.New(slog.NewTextHandler(&output, nil)))
		for index := range failureCount {
			r := &request{Request: new(http1.Request)}
			copy(r.id[:], fmt.Sprintf("test-id-%08d", index))
			log.logFailure(r, errors.New("no quorum"))
		}
		time.Sleep(omittedIDInterval)
		synctest.Wait()
		require.Equal(t, failureCount, strings.Count(output.String(), "test-id-"))
		require.Less(t, strings.Count(output.String(), "\n"), 30)
	})
}
