package http1

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPipelinedRequestArrivesBeforeItsTurn(t *testing.T) {
	arrivalTimes, resumed := make(chan time.Time, 2), make(chan struct{})
	server := startServer(t, func(config *Config) {
		config.Handler = func(_ context.Context, request *Request, _ *Response) {
			arrivalTimes <- request.ArrivalTime
			<-resumed
		}
	})
	server.sendOnNewConnection(emptyGet + formatPut("", "Content-Length: 2", "ab"))
	<-arrivalTimes
	resumedAt := time.Now()
	close(resumed)
	require.True(t, (<-arrivalTimes).Before(resumedAt))
}
