package etcdmember

import (
	"context"
	"crypto/cipher"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const leaderTransferTimeout = time.Second

// Member is the embedded etcd. It has no client port: only this process reads and writes it.
type Member struct {
	Etcd                 *embed.Etcd
	client               *clientv3.Client
	peerHandler          http.Handler
	positions            *PositionFile
	recordCipher         cipher.AEAD
	isStarted, isClosing atomic.Bool
	// waitingSince is the time since which monitorProgress has waited for a read, or nil.
	waitingSince atomic.Pointer[time.Time]
	// halted is closed when interceptPanic has parked a goroutine of etcd.
	halted   chan struct{}
	haltOnce sync.Once
}

// ErrDamaged means that etcd found its directory damaged. It still holds the directory's locks.
var ErrDamaged = errors.New("data directory is damaged")

func startEtcd(etcdConfig *embed.Config, config *Config, positions *PositionFile) (*Member, error) {
	member := &Member{positions: positions, recordCipher: config.RecordCipher, halted: make(chan struct{})}
	etcdLogger := member.newLogger(config.Logger)
	etcdConfig.ZapLoggerBuilder = embed.NewZapLoggerBuilder(etcdLogger)
	started := make(chan error, 1)
	go func() {
		err := peerAddresses(config.Peers).rewriteStoredMembers(etcdConfig.Dir, etcdLogger)
		if err == nil {
			member.Etcd, err = embed.StartEtcd(etcdConfig)
		}
		started <- err
	}()
	select {
	case <-member.halted:
		return nil, fmt.Errorf("start etcd in %s: %w", etcdConfig.Dir, ErrDamaged)
	case err := <-started:
		if err != nil {
			return nil, fmt.Errorf("start etcd in %s: %w", etcdConfig.Dir, err)
		}
	}
	member.isStarted.Store(true)
	member.client, member.peerHandler = v3client.New(member.Etcd.Server), etcdhttp.NewPeerHandler(etcdLogger, member.Etcd.Server)
	return member, nil
}

// GetEtcdDirectory returns etcd's part of the data directory.
func GetEtcdDirectory(config *Config) string {
	return filepath.Join(config.DataDirectory, "etcd")
}

// NewEtcdConfig also writes credentials to the files that etcd reads.
func NewEtcdConfig(config Config, credentials *security.Credentials) (*embed.Config, error) {
	var peers []string
	for name, address := range config.Peers {
		peers = append(peers, name+"=https://"+address)
	}
	c := embed.NewConfig()
	c.Name, c.Dir = config.Name, GetEtcdDirectory(&config)
	c.InitialCluster, c.InitialClusterToken = strings.Join(peers, ","), credentials.GetClusterID()
	c.ListenPeerUrls = nil // PeerPort serves them.
	// The check delays each step of a rejoin by 5 s. A rejoin removes only a member that is not running, and adds only a learner.
	c.StrictReconfigCheck = false
	c.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: config.Peers[config.Name]}}
	// etcd replicates each member's advertised client URL, which tells the others where the leader's API is.
	c.ListenClientUrls, c.AdvertiseClientUrls = nil, []url.URL{{Scheme: "https", Host: config.AdvertiseAddress}}
	c.MaxTxnOps, c.MaxRequestBytes = 1<<20, 4*state.MaxBatchBytes
	// etcd bounds its log by count, not bytes: see padRaftLog. The defaults are 5,000 and 10,000.
	c.SnapshotCatchUpEntries, c.SnapshotCount = 200, 500
	c.QuotaBackendBytes = config.DatabaseQuota
	// Only the mirror reads old revisions. It replays them at its start, for clients whose polls last 30 s, and reloads if it falls behind.
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	tlsDirectory := filepath.Join(config.DataDirectory, "tls")
	c.PeerTLSInfo = transport.TLSInfo{
		TrustedCAFile: filepath.Join(tlsDirectory, "authority.pem"),
		CertFile:      filepath.Join(tlsDirectory, "certificate.pem"),
		KeyFile:       filepath.Join(tlsDirectory, "key.pem"),
		// Both ends require the controller role in place of a host name. Nodes share the authority, and must not pass.
		MinVersion: tls.VersionTLS13, ClientCertAuth: true, SkipClientSANVerify: true,
		ServerName: security.ControllerServerName, AllowedHostnames: []string{security.ControllerServerName},
	}
	c.TlsMinVersion = "TLS1.3"
	return c, credentials.SavePEMFiles(c.PeerTLSInfo.TrustedCAFile, c.PeerTLSInfo.CertFile, c.PeerTLSInfo.KeyFile)
}

// newLogger forwards etcd's errors. Its warnings are left out because they quote
// slow requests, and its shutdown because it reports closed listeners as errors.
func (m *Member) newLogger(logger *slog.Logger) *zap.Logger {
	output := slog.NewLogLogger(logger.With("component", "etcd").Handler(), slog.LevelError).Writer()
	isEnabled := zap.LevelEnablerFunc(func(level zapcore.Level) bool {
		return level > zapcore.ErrorLevel || (level == zapcore.ErrorLevel && !m.isClosing.Load())
	})
	return zap.New(zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"}),
		zapcore.AddSync(output), isEnabled),
		zap.Hooks(m.interceptPanic))
}

// interceptPanic parks a goroutine of etcd in place of a panic that would recur at each start: one on
// a damaged directory, or Raft's on a copy of the disk that was too recent for the positions to reveal.
func (m *Member) interceptPanic(entry zapcore.Entry) error {
	isLogLost := strings.Contains(entry.Message, "Was the raft log corrupted, truncated, or lost?")
	if entry.Level < zapcore.PanicLevel || (m.isStarted.Load() && !isLogLost) {
		return nil
	}
	if err := m.positions.Update(func(own *Positions) { own.IsLost = own.IsLost || isLogLost }); err != nil {
		return err
	}
	m.haltOnce.Do(func() { close(m.halted) })
	select {}
}

// Close stops the member.
func (m *Member) Close() {
	select {
	case <-m.halted:
		return // etcd would wait for the parked goroutine.
	default:
	}
	m.isClosing.Store(true)
	_ = m.client.Close() // An in-process client returns only its context's error.
	// A leader first hands over. When all controllers stop together, etcd would wait 7 s for a successor.
	timer := time.AfterFunc(leaderTransferTimeout, m.Etcd.Server.HardStop)
	defer timer.Stop()
	m.Etcd.Close()
}

func (m *Member) waitForFailure(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-m.halted:
		return errors.New("data directory lacks entries that this controller had acknowledged; start it again, and it rejoins")
	case <-m.Etcd.Server.StopNotify():
		return errors.New("etcd stopped")
	case err := <-m.Etcd.Err():
		return fmt.Errorf("etcd failed: %w", err)
	}
}

// IsVoter is false until the member is ready, because a new learner takes itself for a voter until it has applied its own addition.
func (m *Member) IsVoter() bool {
	server := m.Etcd.Server
	select {
	case <-server.ReadyNotify():
		self := server.Cluster().Member(server.MemberID())
		return self != nil && !self.IsLearner
	default:
		return false
	}
}

// checkQuorum returns ErrUnavailable if the member knows of no leader, or is stalled.
func (m *Member) checkQuorum() error {
	if m.Etcd.Server.Lead() == 0 {
		return api.NewError(api.ErrUnavailable, "controller is not connected to a majority of the controllers")
	}
	if m.isStalled() {
		return api.NewError(api.ErrUnavailable, "controller has completed no read for %v; its disk may hang", stallTimeout)
	}
	return nil
}

// CheckLeader returns ErrUnavailable, with the leader's address if known, unless this member leads.
func (m *Member) CheckLeader() error {
	server := m.Etcd.Server
	if server.Leader() == server.MemberID() {
		return nil
	}
	refusal := api.NewError(api.ErrUnavailable, "controller is not the leader")
	if leader := server.Cluster().Member(server.Leader()); leader != nil && len(leader.ClientURLs) > 0 {
		refusal.Leader = strings.TrimPrefix(leader.ClientURLs[0], "https://")
	}
	return refusal
}

// GetTerm returns the current term of Raft.
func (m *Member) GetTerm() uint64 { return m.Etcd.Server.Term() }

// WatchLeader returns a channel that the next change of the leader closes.
func (m *Member) WatchLeader() <-chan struct{} { return m.Etcd.Server.LeaderChangedNotify() }
