// Package server is the control plane's server: the registry of nodes and
// gateways, placement groups, the catalog, access keys and status.
//
// Each controller embeds a member of etcd, mirrors all of its keys in memory,
// and serves reads from the mirror. The controller whose member leads etcd also
// serves writes, heartbeats and status; the others refer clients to it. Safety
// does not depend on there being one leader, because every write is a
// compare-and-swap on the state that it was computed from.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/base/security"
)

// Config configures one controller.
type Config struct {
	// Name is this controller's key in Peers.
	Name          string
	DataDirectory string
	// SecretsPath is the security.ControllerSecretsFileName file of the cluster.
	SecretsPath string
	// ListenAddress serves the API.
	ListenAddress string
	// AdvertiseAddress is where others reach the API. The default is ListenAddress.
	AdvertiseAddress string
	// Peers maps the name of every controller, this one included, to the host:port of its etcd peer listener.
	Peers map[string]string
	// PeerListenAddress serves etcd's peer traffic. The default is Peers[Name].
	PeerListenAddress string
	// IsSoleSurvivor makes this controller's state that of the cluster, if all other controllers run with empty
	// data directories. It is off by default, because that state may lack the last changes.
	// Turn it on for one start after a majority of the controllers have lost their data: journal/control-plane.md.
	IsSoleSurvivor bool
	// RestoreFrom, if set, is the backup from which controllers with empty data directories start.
	RestoreFrom string
	// ReplaceAfter is how long a node may stay down before other nodes take its slots. The default is DefaultReplaceAfter.
	ReplaceAfter time.Duration
	// DatabaseQuota is the size in bytes at which the database refuses changes. The default is DefaultDatabaseQuota.
	DatabaseQuota int64
	// DashboardCertificate, if set, is checked for the status.
	DashboardCertificate *security.HTTPSCertificate
	// Monitor, if set, serves the process's metrics and readiness.
	Monitor *monitoring.Monitor
	// Logger defaults to slog.Default().
	Logger *slog.Logger

	// readFreeBytes defaults to the function of that name.
	readFreeBytes func(directory string) (freeBytes int64, isKnown bool)
}

func (c *Config) applyDefaults() {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.ListenAddress)
	c.PeerListenAddress = cmp.Or(c.PeerListenAddress, c.Peers[c.Name])
	c.ReplaceAfter = cmp.Or(c.ReplaceAfter, DefaultReplaceAfter)
	c.DatabaseQuota = cmp.Or(c.DatabaseQuota, DefaultDatabaseQuota)
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.readFreeBytes == nil {
		c.readFreeBytes = readFreeBytes
	}
}

func (c *Config) validate() error {
	if c.DataDirectory == "" {
		return errors.New("data directory is required")
	}
	if c.ReplaceAfter < 0 {
		return fmt.Errorf("replacement timeout %s is negative", c.ReplaceAfter)
	}
	if c.DatabaseQuota < minDatabaseQuota {
		return fmt.Errorf("database quota is %d bytes, and must be at least %d MiB", c.DatabaseQuota, minDatabaseQuota>>20)
	}
	if c.Peers[c.Name] == "" {
		return fmt.Errorf("peers %v has no address for this controller's name %q", c.Peers, c.Name)
	}
	for name, address := range c.Peers {
		if err := cmp.Or(validateLabel("name", name), security.ValidateControllerAddresses([]string{address})); err != nil {
			return fmt.Errorf("peers: %w", err)
		}
	}
	return validateAddress(c.AdvertiseAddress)
}

type controller struct {
	secrets        *security.ControllerSecrets
	credentials    *security.Credentials
	logger         *slog.Logger
	member         *etcdMember
	peers          *peerPort
	mirror         *mirror
	writer         *writer
	liveness       *liveness
	reports        *reportCollector
	gatewayRounds  *reportCollector // its keys are the IDs of gateways
	repairing      repairingNodes
	refusals       refusedRegistrations
	abandonedDisks abandonedDisks
	scans          scanLimiter
	verifiers      verifiers
	recoveryTimer  recoveryTimer
	witnessRounds  witnessRounds
	// queriedGroups maps the ID of a group to the time at which a node last looked it up.
	queriedGroups sync.Map
	// replaceAfter is that of Config.
	replaceAfter time.Duration
	removalMutex sync.Mutex
	// failedNodes marks the nodes that the reconciler found to be removed or past the timeout in its last step.
	failedNodes atomic.Pointer[map[cluster.NodeID]bool]
	// overfilledNodes marks the nodes that a recent copy has filled.
	overfilledNodes atomic.Pointer[map[cluster.NodeID]bool]
	overview        overviewState
}

// Run serves until ctx is canceled, and then returns nil.
func Run(ctx context.Context, config Config) error {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return err
	}
	// etcd's transport has no option against a proxy, and every other connection of the cluster is direct.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return err
	}
	err := runMember(ctx, config, nil)
	for errors.Is(err, errStoppedForSpace) {
		config.Logger.Error("restarting the controller", "error", err)
		err = runMember(ctx, config, nil)
	}
	cause, isRestart := errors.AsType[restartError](err)
	if !isRestart {
		return err
	}
	if len(config.Peers) == 1 {
		return fmt.Errorf("%w; start the controller on an empty directory, with --restore-from if you have a backup", err)
	}
	config.Logger.Error("the controller's state is unusable; restarting to rejoin the others", "error", err)
	return runMember(ctx, config, cause.damage)
}

// restartError ends a run that has found its state unusable, and has released the data directory.
// The damage is not stored, so a record that no controller can read disables none of them for good.
type restartError struct {
	error
	damage error
}

// runMember takes the errDamaged of the previous run, or nil.
func runMember(ctx context.Context, config Config, damage error) error {
	secrets, err := security.LoadControllerSecrets(config.SecretsPath)
	if err != nil {
		return err
	}
	credentials, err := secrets.Authority.IssueCredentials(security.RoleController, 0, config.Name)
	if err != nil {
		return err
	}
	// The other controllers are asked in any case, so that their status shows a refusal.
	hasPeerWithState, refusal := checkPeerBuilds(ctx, &config, credentials)
	if err := cmp.Or(checkDirectoryFormat(config.DataDirectory), refusal); err != nil {
		return err
	}
	unlock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer unlock()
	if err := waitForFreeSpace(ctx, &config); err != nil {
		return ignoreIfCanceled(ctx, err)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	etcdConfig, err := newEtcdConfig(config, credentials)
	if err != nil {
		return err
	}
	positions, err := openPositionFile(config.DataDirectory, credentials.GetClusterID()+"/"+config.Name)
	if err != nil {
		return err
	}
	source, err := prepareRestore(&config, positions, credentials.GetClusterID(), hasPeerWithState)
	if err != nil {
		return err
	}
	peers, err := openPeerPort(&config, etcdConfig.PeerTLSInfo, positions)
	if err != nil {
		return err
	}
	defer peers.close()
	peers.damage = damage
	member, err := peers.startMember(ctx, etcdConfig)
	if err != nil {
		return ignoreIfCanceled(ctx, err)
	}
	defer member.close()
	if err := peers.finishRestore(ctx, member, source); err != nil {
		return ignoreIfCanceled(ctx, err)
	}
	mirror := newMirror(member)
	mirror.state.startTerm = peers.majorityStartTerm
	peers.mirror.Store(mirror)
	c := &controller{
		secrets: secrets, credentials: credentials, logger: config.Logger, member: member, peers: peers, mirror: mirror,
		writer: newWriter(mirror, secrets.AdminKey), liveness: newLiveness(), reports: newReportCollector(), scans: newScanLimiter(),
		gatewayRounds: newReportCollector(),
		replaceAfter:  config.ReplaceAfter,
	}
	config.Monitor.SetSource(c)
	return ignoreIfCanceled(ctx, c.serve(ctx, listener))
}

func ignoreIfCanceled(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// serve accepts requests at once. Until the mirror is loaded, they get ErrUnavailable and move on to another controller.
func (c *controller) serve(ctx context.Context, listener net.Listener) error {
	tasks, ctx := errgroup.WithContext(ctx)
	server := &http.Server{
		Handler:           c.newHandler(),
		TLSConfig:         c.credentials.NewControllerServerConfig(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       attachConnection,
		ConnState:         c.handleConnectionState,
		ReadHeaderTimeout: 10 * time.Second,
		WriteTimeout:      time.Minute,
		IdleTimeout:       2 * time.Minute,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 2000},
		ErrorLog:          slog.NewLogLogger(c.logger.Handler(), slog.LevelDebug),
	}
	tasks.Go(func() error { return server.ServeTLS(resource.LimitListener(listener, resource.ShareMainPort), "", "") })
	tasks.Go(func() error { <-ctx.Done(); return server.Close() })
	tasks.Go(func() error { return c.member.waitForFailure(ctx) })
	tasks.Go(func() error { return c.member.monitorProgress(ctx) })
	tasks.Go(func() error { return c.peers.exchangePositions(ctx) })
	tasks.Go(func() error { return c.peers.handleDatabaseDamage(ctx) })
	tasks.Go(func() error { return c.maintainMember(ctx) })
	tasks.Go(func() error { return c.mirror.run(ctx) })
	tasks.Go(func() error { return c.writer.run(ctx) })
	tasks.Go(func() error { return c.monitorLiveness(ctx) })
	tasks.Go(func() error { return c.runReconciler(ctx) })
	tasks.Go(func() error { return c.runRecoveries(ctx) })
	tasks.Go(func() error { return c.followClusterVersion(ctx) })
	c.logger.Info("controller started", "address", listener.Addr().String())
	switch err := tasks.Wait(); {
	case errors.Is(err, errDamaged):
		return restartError{error: err, damage: err}
	case errors.Is(err, errDiverged):
		return restartError{error: err}
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("%w: %w", errStoppedForSpace, err)
	default:
		return err
	}
}
