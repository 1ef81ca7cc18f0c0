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
	// registersDuringDial makes the next dial raise incarnation.
	registersDuringDial atomic.Bool
}

func (d *fakeDirectory) WatchPeers() <-chan struct{}                  { return d.changes }
func (d *fakeDirectory) IsCertificateReplaced(*x509.Certificate) bool { return d.isReplaced.Load() }

// startFixtureWithDirectory returns a fixture that has one open connection.
func startFixtureWithDirectory(t *testing.T) (*fixture, *fakeDirectory) {
	f := startFixture(t, serveEcho)
	directory := attachDirectory(t, f)
	require.NoError(t, f.callServer(nil))
	return f, directory
}

func attachDirectory(t *testing.T, f *fixture) *fakeDirectory {
	directory := &fakeDirectory{changes: make(chan struct{}, 1)}
	resolve := func(string) (string, *tls.Config, error) {
		if directory.registersDuringDial.Swap(false) {
			directory.incarnation.Add(1)
		}
		if directory.isRemoved.Load() {
			return "", nil, errors.New("peer was removed")
		}
		return *f.address.Load(), f.tlsConfig, nil
	}
	getIncarnation := func(string) uint64 { return directory.incarnation.Load() }
	f.pool = NewPool(PoolConfig[string]{Directory: directory, Resolve: resolve, GetIncarnation: getIncarnation})
	t.Cleanup(f.pool.Close)
	return directory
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

func TestRegistrationDuringADialFailsNoCall(t *testing.T) {
	f := startFixture(t, serveEcho)
	attachDirectory(t, f).registersDuringDial.Store(true)
	require.NoError(t, f.callServer(nil))
	require.EqualValues(t, 2, f.acceptedCount.Load())
}

func TestRegistrationFailsNoPendingCall(t *testing.T) {
	handler, responders := newDeferringHandler()
	f := startFixture(t, handler)
	directory := attachDirectory(t, f)
	result := f.startCall(&testMessage{kind: 1}, &testMessage{})
	responder := receiveValue(t, responders)
	directory.incarnation.Add(1)
	for range 3 { // The third send returns after the first change has been handled.
		directory.changes <- struct{}{}
	}
	responder.Reply(&testMessage{})
	require.NoError(t, receiveValue(t, result))
	waitUntil(t, func() bool { return f.openCount.Load() == 0 })
}
