package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine/deadline"
)

func TestCallsOfOneRequestShareItsDeadline(t *testing.T) {
	e, requestDeadline := &Engine{credentials: new(security.Credentials)}, new(deadline.Deadline)
	request := e.NewRequestHandle("film", new(api.Key), api.Scope{}, requestDeadline)
	require.Same(t, requestDeadline, request.BeginCall().deadline)
	require.Same(t, requestDeadline, request.AtVersion(1).BeginCall().deadline)

	own := e.NewHandle("film")
	call := own.BeginCall()
	require.NotSame(t, call.deadline, own.BeginCall().deadline, "a stalled call must not shorten the timeout of another")
	require.Same(t, call.deadline, call.WithHandle(e.NewHandle("source")).deadline)
}
