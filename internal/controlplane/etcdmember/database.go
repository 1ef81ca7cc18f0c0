package etcdmember

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	// DefaultDatabaseQuota is the most that etcd recommends. 80,000 allocations need about 1% of it.
	DefaultDatabaseQuota = 8 << 30
	// MinDatabaseQuota leaves room for several of the largest transactions.
	MinDatabaseQuota = 8 * state.MaxBatchBytes
	databaseInterval = time.Second
	// quorumLogInterval is how often a controller without a leader says so. An election takes far less.
	quorumLogInterval = 5 * time.Second

	// FindingDatabaseFull means that the database nears its quota.
	FindingDatabaseFull api.FindingKind = "controller_database_full"
)

// databaseUsage describes etcd's file, which keeps the pages that compaction frees until it is defragmented.
type databaseUsage struct{ fileBytes, usedBytes, quotaBytes int64 }

func (m *Member) getDatabaseUsage() databaseUsage {
	server := m.Etcd.Server
	return databaseUsage{server.Backend().Size(), server.Backend().SizeInUse(), server.Cfg.QuotaBackendBytes}
}

// isFragmented ignores a small file, because defragmentation pauses the member.
func (u databaseUsage) isFragmented() bool {
	return u.fileBytes > u.quotaBytes/8 && u.usedBytes < u.fileBytes/2
}

// listSpaceAlarms returns the alarms with which etcd refuses every write. It never clears them itself.
func (m *Member) listSpaceAlarms() (alarms []*etcdserverpb.AlarmMember) {
	for _, alarm := range m.Etcd.Server.Alarms() {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}

// maintainMember keeps the database below its quota, and logs a lasting loss of the quorum.
func (p *PeerPort) maintainMember(ctx context.Context) error {
	ticker := time.NewTicker(databaseInterval)
	defer ticker.Stop()
	for logAt := time.Now().Add(quorumLogInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if p.member.Load().checkQuorum() == nil {
			logAt = time.Now().Add(quorumLogInterval)
			if err := p.member.Load().reclaimSpace(ctx, p.Config.Logger); err != nil && ctx.Err() == nil {
				p.Config.Logger.Warn("cannot reclaim space in the controller's database", "error", err)
			}
		} else if time.Now().After(logAt) {
			logAt = time.Now().Add(quorumLogInterval)
			p.Config.Logger.Warn("not connected to a majority of the controllers; check that they run, and have the same --peers",
				"peers", p.Config.Peers)
		}
	}
}

func (m *Member) reclaimSpace(ctx context.Context, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	server, alarms := m.Etcd.Server, m.listSpaceAlarms()
	if revision := server.KV().Rev(); len(alarms) > 0 && revision > server.KV().FirstRev() {
		if _, err := m.client.Compact(ctx, revision, clientv3.WithCompactPhysical()); err != nil {
			return fmt.Errorf("compact to revision %d: %w", revision, err)
		}
	}
	if before := m.getDatabaseUsage(); before.isFragmented() {
		if err := server.Defragment(); err != nil {
			return fmt.Errorf("defragment: %w", err)
		}
		logger.Info("defragmented the controller's database", "bytes_before", before.fileBytes, "bytes", m.getDatabaseUsage().fileBytes)
	}
	// The margin is the largest transaction, or the next one would raise the alarm again.
	if usage := m.getDatabaseUsage(); usage.fileBytes+2*state.MaxBatchBytes > usage.quotaBytes {
		return nil
	}
	for _, alarm := range alarms {
		// The member of an alarm may be down or removed, so the leader clears all. One that is still full raises its own again.
		if id := types.ID(alarm.MemberID); id == server.MemberID() || m.CheckLeader() == nil {
			request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
			if _, err := server.Alarm(ctx, request); err != nil {
				return fmt.Errorf("clear the alarm of member %s: %w", id, err)
			}
			logger.Warn("the controller's database had reached its quota, and accepts writes again")
		}
	}
	return nil
}

// ListDatabaseFindings warns from half of the quota, above which defragmentation no longer clears an alarm.
func (m *Member) ListDatabaseFindings() []api.Finding {
	usage := m.getDatabaseUsage()
	finding := api.Finding{
		Kind: FindingDatabaseFull, Severity: api.HealthHealthy, Subject: "controllers",
		Description: fmt.Sprintf("the database uses %d of %d MiB", usage.usedBytes>>20, usage.quotaBytes>>20),
		NextStep:    "delete allocations or grants that are not needed",
	}
	switch {
	case len(m.listSpaceAlarms()) > 0:
		finding.Severity = api.HealthDegraded
		finding.Description += ", and refuses changes, so no node can start and no allocation can be created"
		finding.NextStep = "the controllers reclaim space by themselves; if this lasts, restart them with a higher --database-quota"
	case usage.usedBytes < usage.quotaBytes/2:
		return nil
	}
	return []api.Finding{finding}
}

// WriteDatabaseMetrics exports the size and the quota of the database.
func (m *Member) WriteDatabaseMetrics(w monitoring.Writer) {
	usage := m.getDatabaseUsage()
	w.WriteGauge("controller_database_bytes", "Size of the database's file.", float64(usage.fileBytes))
	w.WriteGauge("controller_database_used_bytes", "Part of the database's file that holds records.", float64(usage.usedBytes))
	w.WriteGauge("controller_database_quota_bytes", "Size at which the database refuses changes.", float64(usage.quotaBytes))
}
