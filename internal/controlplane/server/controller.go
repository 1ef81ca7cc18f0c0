package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Config configures one controller.
type Config struct {
	etcdmember.Config
	// SecretsPath is the security.ControllerSecretsFileName file of the cluster.
	SecretsPath string
	// ReplaceAfter is how long a node may stay down before other nodes take its slots. The default is DefaultReplaceAfter.
	ReplaceAfter time.Duration
	// TrustedKeyID names an admin key that may remove nodes while too few have been heard to show that it is not revoked.
	// It is off by default, because a restored state accepts revoked keys. Set it only while too few nodes are left:
	// journal/recovery-without-force.md.
	TrustedKeyID string
	// Monitor, if set, serves the process's metrics and readiness.
	Monitor *monitoring.Monitor

	// maxWatchCount, unless it is 0, replaces the limit on held polls that follows from the descriptor limit.
	maxWatchCount int
}

type controller struct {
	secrets       *security.ControllerSecrets
	credentials   *security.Credentials
	logger        *slog.Logger
	member        *etcdmember.Member
	peers         *etcdmember.PeerPort
	mirror        *etcdmember.Mirror
	writer        *etcdmember.Writer
	health        *health.Monitor
	shards        shardCache
	scans         scanLimiter
	verifiers     recovery.Verifiers
	recoveryTimer recoveryTimer
	syncRounds    syncRounds
	// trustedKeyID is that of Config.
	trustedKeyID string
	// replaceAfter is that of Config.
	replaceAfter time.Duration
	removalMutex sync.Mutex

	// watchCount is the number of held polls of clients.
	watchCount atomic.Int64
	// maxWatchCount is that of Config.
	maxWatchCount int

	addressChanges addressChanges
	// earlierBuildWaitEnd is nil until checkBuildMayStart has first delayed a process.
	earlierBuildWaitEnd atomic.Pointer[time.Time]
	// failedNodes marks the nodes that the reconciler found to be removed or past the timeout in its last step.
	failedNodes atomic.Pointer[map[cluster.NodeID]bool]
	// overfilledNodes marks the nodes that a recent copy has filled.
	overfilledNodes atomic.Pointer[map[cluster.NodeID]bool]
}

// Run serves until ctx is canceled, and then returns nil.
func Run(ctx context.Context, config Config) error {
	config.ApplyDefaults()
	if err := config.Validate(); err != nil {
		return err
	}
	if config.ReplaceAfter < 0 {
		return fmt.Errorf("replacement timeout %s is negative", config.ReplaceAfter)
	}
	if config.TrustedKeyID != "" {
		if !security.IsAccessKeyID(config.TrustedKeyID) {
			return errors.New("--trusted-key is not the ID of an access key")
		}
		config.Logger.Warn("this key can remove nodes even if it is revoked; drop --trusted-key after the recovery", "access_key",
			config.TrustedKeyID)
	}
	secrets, err := security.LoadControllerSecrets(config.SecretsPath)
	if err != nil {
		return err
	}
	credentials, err := secrets.Authority.IssueCredentials(security.RoleController, 0, config.Name)
	if err != nil {
		return err
	}
	if config.RecordCipher, err = secrets.Authority.NewRecordCipher(); err != nil {
		return err
	}
	return etcdmember.Run(ctx, config.Config, credentials,
		func(peers *etcdmember.PeerPort, mirror *etcdmember.Mirror, listener net.Listener) error {
			c := &controller{
				secrets: secrets, credentials: credentials, logger: config.Logger, member: mirror.Member, peers: peers, mirror: mirror,
				scans:        newScanLimiter(),
				replaceAfter: cmp.Or(config.ReplaceAfter, DefaultReplaceAfter), trustedKeyID: config.TrustedKeyID,
				maxWatchCount: config.maxWatchCount,
			}
			c.writer = etcdmember.NewWriter(mirror, secrets.AdminKey, func(ctx context.Context) wire.Version {
				return findControllerVersion(peers.FetchReports(ctx))
			})
			c.health = health.NewMonitor(peers, mirror, c.writer, c.listFindings)
			config.Monitor.SetSource(c)
			return c.serve(ctx, listener)
		})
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
	tasks.Go(func() error {
		return server.ServeTLS(resource.LimitListener(listener, resource.CountControllerDescriptors), "", "")
	})
	tasks.Go(func() error { <-ctx.Done(); return server.Close() })
	tasks.Go(func() error { return c.peers.RunTasks(ctx) })
	tasks.Go(func() error { return c.writer.Run(ctx) })
	tasks.Go(func() error { return c.health.MonitorLiveness(ctx) })
	tasks.Go(func() error { return c.runReconciler(ctx) })
	tasks.Go(func() error { return c.runRecoveries(ctx) })
	tasks.Go(func() error { return c.followClusterVersion(ctx) })
	c.logger.Info("controller started", "address", listener.Addr().String())
	return tasks.Wait()
}

// IsReady implements monitoring.Source.
func (c *controller) IsReady() bool { return c.peers.CheckServing() == nil }

// WriteMetrics implements monitoring.Source. Only the leader describes the cluster, so that sums count it once.
func (c *controller) WriteMetrics(w monitoring.Writer) {
	isLeader := c.peers.CheckLeading() == nil
	w.WriteFlag("controller_leader", "1 if this controller leads.", isLeader)
	c.member.WriteDatabaseMetrics(w)
	if isLeader {
		c.health.WriteClusterMetrics(w)
	}
}
