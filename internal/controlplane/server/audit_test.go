package server

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// logBuffer collects the lines of a logger.
type logBuffer struct {
	mutex sync.Mutex
	lines []string
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lines = append(b.lines, string(line))
	return len(line), nil
}

func (b *logBuffer) newLogger() *slog.Logger { return slog.New(slog.NewJSONHandler(b, nil)) }

// findLines returns the lines that contain every part.
func (b *logBuffer) findLines(parts ...string) (found []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, line := range b.lines {
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
			found = append(found, line)
		}
	}
	return found
}

func TestAdministrativeActionsAreLogged(t *testing.T) {
	t.Parallel()
	c, log := startCluster(t, 1), new(logBuffer)
	c.stopAllControllers()
	c.configs[0].Logger = log.newLogger()
	c.startAllControllers()
	c.connectAdmin()
	c.startNodes(10)
	allocation := c.createAllocation("film")
	key := c.createKey(api.KeyOptions{Name: "second admin", Admin: true})
	require.ErrorIs(t, c.admin.RevokeKey(t.Context(), key.Secret.Reveal()), api.ErrNotFound)
	require.ErrorIs(t, getError(c.admin.UpdateKey(t.Context(), api.GrantUpdate{KeyID: key.Secret.Reveal()})), api.ErrNotFound)
	require.NoError(t, c.admin.RevokeKey(t.Context(), key.ID))
	require.NoError(t, c.admin.DeleteAllocation(t.Context(), allocation))
	require.Error(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: "absent", Force: true}))

	caller := `"caller":"` + c.secrets.AdminKey.ID
	for _, expected := range [][]string{
		{"/v1/keys/create", caller, key.ID, `"admin":true`},
		{"/v1/keys/revoke", caller, key.ID},
		{"/v1/allocations/delete", caller, `"allocation":"film"`},
		{"/v1/nodes/remove", caller, `"node":"absent"`, `"force":true`, `"error"`},
		{"/v1/join", `"address":"127.0.0.1:`},
	} {
		waitUntil(t, func() bool { return len(log.findLines(append(expected, api.AuditMessage)...)) > 0 })
	}
	assert.Empty(t, log.findLines(key.Secret.Reveal()[:16]))
	assert.Empty(t, log.findLines(c.secrets.GetJoinToken(security.RoleNode).Secret.Reveal()))
	assert.Empty(t, log.findLines("/v1/nodes/position"), "routine reports must not flood the log")
}
