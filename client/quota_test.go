package client_test

import (
	"bytes"
	"context"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
)

// quotaHookContext calls hook when the quota check waits for a read. The API has no callback at that point.
type quotaHookContext struct {
	context.Context
	hook func()
}

func (c quotaHookContext) Done() <-chan struct{} {
	if bytes.Contains(debug.Stack(), []byte(".checkQuota(")) {
		c.hook()
	}
	return c.Context.Done()
}

func testWriteDuringQuotaCheck(t *testing.T, f *clienttest.Fixture) {
	const size = 64 << 20
	ctx := &quotaHookContext{t.Context(), sync.OnceFunc(func() { f.PutFile("file", []byte("concurrent")) })}
	_, err := f.Put(ctx, "file", bytes.NewReader(make([]byte, size)), client.PutOptions{Size: size})
	require.ErrorIs(t, err, client.ErrConcurrentWrite)
	f.RequireFile("file", []byte("concurrent"))
}
