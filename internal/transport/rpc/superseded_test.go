package rpc

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type fakeDirectory struct {
	changes               chan struct{}
	isReplaced, isRemoved atomic.Bool
	incarnation           atomic.Uint64
}

func (d *fakeDirectory) WatchPeers() <-chan struct{}                  { return d.changes }
func (d *fakeDirectory) IsCertificateReplaced(*x509.Certificate) bool { return d.isReplaced.Load() }

// startFixtureWithDirectory returns a fixture that has one open connection.
func startFixtureWithDirectory(t *testing.T) (*fixture, *fakeDirectory) {
	f, directory := startFixture(t, serveEcho), &fakeDirectory{changes: make(chan struct{}, 1)}
	resolve := func(string) (string, *tls.Config, error) {
		if directory.isRemoved.Load() {
			return "", nil, errors.New("peer was removed")
		}
		return *f.address.Load(), f.tlsConfig, nil
	}
	getIncarnation := func(string) uint64 { return directory.incarnation.Load() }
	f.pool = NewPool(PoolConfig[string]{Directory: directory, Resolve: resolve, GetIncarnation: getIncarnation})
	t.Cleanup(f.pool.Close)
	require.NoError(t, f.callServer(nil))
	return f, directory
}

func TestPoolFollowsPeerToNewAddress(t *testing.T) {
	f, directory := startFixtureWithDirectory(t)
	f.startServer(serveEcho, ServerConfig{})
	directory.changes <- struct{}{}
	waitUntil(t, func() bool { return f.openCount.Load() == 0 })
	require.NoError(t, f.callServer(nil))
	require.EqualValues(t, 2, f.acceptedCount.Load())
}

func TestPoolRefusesProcessWithReplacedCertificate(t *testing.T) {
	f, directory := startFixtureWithDirectory(t)
	directory.isReplaced.Store(true)
	directory.changes <- struct{}{}
	waitUntil(t, func() bool { return f.openCount.Load() == 0 })
	require.ErrorIs(t, f.callServer(nil), errSuperseded)
}

func TestPoolClosesConnectionToRemovedPeer(t *testing.T) {
	f, directory := startFixtureWithDirectory(t)
	directory.isRemoved.Store(true)
	directory.changes <- struct{}{}
	waitUntil(t, func() bool { return f.openCount.Load() == 0 })
	require.ErrorContains(t, f.callServer(nil), "peer was removed")
}

func TestPoolRedialsNewIncarnationAtSameAddress(t *testing.T) {
	f, directory := startFixtureWithDirectory(t)
	directory.incarnation.Add(1)
	directory.changes <- struct{}{}
	waitUntil(t, func() bool { return f.openCount.Load() == 0 })
	require.NoError(t, f.callServer(nil))
}
