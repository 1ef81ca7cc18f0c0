package netio

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type readResult struct {
	data []byte
	err  error
}

func startSharedRead(c *Conn) <-chan readResult {
	results := make(chan readResult, 1)
	c.ShareReader(func() {
		data, err := io.ReadAll(c)
		results <- readResult{data, err}
	})
	return results
}

func TestSharedReaderReceivesDataAndTheEndThatFollowsIt(t *testing.T) {
	content := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for size := len(content); size > 0; size /= 2 {
		local, remote := connectPair(t)
		results := startSharedRead(local)
		_, err := remote.Write(content[:size])
		require.NoError(t, err)
		require.NoError(t, remote.Close())
		require.Equal(t, readResult{data: content[:size]}, <-results)
	}
}

func TestCloseAtAnyTimeEndsASharedReader(t *testing.T) {
	for index := range 200 {
		local, _ := connectPair(t)
		time.AfterFunc(time.Duration(index)*time.Microsecond, func() { _ = local.Close() })
		require.ErrorIs(t, (<-startSharedRead(local)).err, net.ErrClosed)
	}
}

func TestBlockedSharedReaderStopsNoOther(t *testing.T) {
	release, isBlocked := make(chan struct{}), make(chan struct{}, 3)
	defer close(release)
	for index := range cap(isBlocked) {
		local, remote := connectPair(t)
		local.ShareReader(func() {
			_, _ = local.Write([]byte("a"))
			_, _ = local.Read(make([]byte, 1))
			isBlocked <- struct{}{}
			<-release
		})
		_, err := io.CopyN(remote, remote, 1)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			UnblockSharedReaders()
			return len(isBlocked) > index
		}, time.Minute, time.Millisecond)
	}
}
