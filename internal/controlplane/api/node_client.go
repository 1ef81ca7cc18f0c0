package api

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
)

// positionInterval, plus the controller's batching delay, stays below the 1 s
// within which the controllers must know of a new position.
const positionInterval = 500 * time.Millisecond

// Disk is a node's store, as the start-up proof sees it. The record must live
// in the store itself, so that whatever resets or rewinds the store does the same to the record.
type Disk interface {
	// GetSyncedPosition returns the position of the last durable write. After a restart it is at least any value that it had before.
	GetSyncedPosition() uint64
	// LoadIncarnationRecord returns the stored record, or nil.
	LoadIncarnationRecord() []byte
	// StoreIncarnationRecord returns once record is durable.
	StoreIncarnationRecord(record []byte) error
	// LoadRecoveryRecord returns the stored record of that name, or nil.
	LoadRecoveryRecord(name string) []byte
	// WriteRecoveryRecords writes records atomically, by name, and returns the position of the disk's last write. It waits for no sync.
	WriteRecoveryRecords(records map[string][]byte) uint64
}

// NodeConfig describes a starting node.
type NodeConfig struct {
	// Address is the advertised host:port.
	Address       string
	FailureDomain string
	// CapacityBytes weights placement.
	CapacityBytes int64
	// Disk must not have been written since it was opened.
	Disk Disk
	// ListCatalog, if set, returns the node's copy of the catalog, for a recovery of the controllers.
	ListCatalog func() []CatalogEntry
}

// NodeClient is the Client of a node. Its map has only the node's groups and their nodes.
type NodeClient struct {
	*Client
	// LostState says that the disk was empty or old. It is only informational:
	// the JoinEpoch of the node's slots in the map is what keeps it from voting.
	LostState bool
	// RunID is the one that the node has registered.
	RunID cluster.RunID

	diskID        uint64
	isEmptyDisk   bool
	keeper        *RecordKeeper
	recordChanged chan struct{}
	shards        *shardStore
	listCatalog   func() []CatalogEntry
	// catalogDigests is that of the last delta.
	catalogDigests        atomic.Pointer[map[cluster.GroupID]uint64]
	catalogDigestsChanged chan struct{}

	position        atomic.Uint64
	positionChanged chan struct{}
}

// incarnationRecord is what a Disk stores.
type incarnationRecord struct {
	StoreOwner
	DiskID    uint64 `json:"disk_id,omitempty"`
	Confirmed uint64 `json:"confirmed"`
	// Pending is stored before it is sent, and sent again after a crash. Repeated
	// starts therefore cannot advance an old disk past the recorded position.
	Pending *DiskPosition `json:"pending,omitempty"`
	// ChangeSerial was written by release 0.1.0, in place of a RecoveryRecord.
	ChangeSerial uint64 `json:"change_serial,omitempty"`
}

// ConnectNode performs the start-up proof, and keeps the node live until Close.
// It waits for the controllers until ctx ends. The node must not vote before it
// returns; by then the map has any epochs that were raised for lost state.
// After ErrForeignDisk, nothing has changed.
func ConnectNode(ctx context.Context, config Config, node NodeConfig) (*NodeClient, error) {
	client, err := newClient(config)
	if err != nil {
		return nil, err
	}
	n := &NodeClient{Client: client, RunID: cluster.NewRunID(rand.Uint64), positionChanged: make(chan struct{}, 1)}
	n.listCatalog, n.recordChanged, n.catalogDigestsChanged = node.ListCatalog, make(chan struct{}, 1), make(chan struct{}, 1)
	n.shards = loadShardStore(node.Disk)
	if err := n.proveDisk(ctx, node, GetStoreOwner(config.Credentials)); err != nil {
		client.Close()
		return nil, fmt.Errorf("register %s: %w", config.Credentials.Self, err)
	}
	n.NotifyPosition(node.Disk.GetSyncedPosition())
	sendHeartbeat := func() error { return n.sendHeartbeat(n.keeper.getDisks()) }
	n.startWatching(func() error { return n.callWithRecords(n.lifetime, sendHeartbeat) })
	n.workers.Go(n.runPositionReports)
	n.workers.Go(n.storeRecords)
	n.workers.Go(n.followShards)
	return n, nil
}

func (n *NodeClient) proveDisk(ctx context.Context, node NodeConfig, owner StoreOwner) error {
	record := incarnationRecord{StoreOwner: owner}
	if stored := node.Disk.LoadIncarnationRecord(); stored != nil {
		if err := json.Unmarshal(stored, &record); err != nil {
			return fmt.Errorf("decode incarnation record: %w", err)
		}
	} else {
		record.DiskID = rand.Uint64() | 1
	}
	n.diskID = record.DiskID
	if record.StoreOwner != owner {
		return fmt.Errorf("%w: %s, expected %s", ErrForeignDisk, record.StoreOwner, owner)
	}
	if record.Pending == nil {
		record.Pending = &DiskPosition{DiskID: record.DiskID, Incarnation: rand.Uint64() | 1, Position: node.Disk.GetSyncedPosition()}
		if err := storeRecord(node.Disk, record); err != nil {
			return err
		}
	}
	return n.registerDisk(ctx, node, record)
}

// registerDisk follows the storing of record.Pending, because the recovery record writes to the disk.
func (n *NodeClient) registerDisk(ctx context.Context, node NodeConfig, record incarnationRecord) (err error) {
	n.keeper, err = LoadRecordKeeper(node.Disk, record.ChangeSerial)
	if err != nil {
		return err
	}
	n.historyPosition, n.observeDelta, n.isEmptyDisk = n.keeper.CopyRecord().Progress.Position, n.recordDelta, record.Confirmed == 0
	var reply *RegistrationReply
	err = n.callWithRecords(ctx, func() (err error) {
		reply, err = register(ctx, n.Client, RegisterNodeEndpoint, &NodeRegistration{
			Address: node.Address, FailureDomain: node.FailureDomain, CapacityBytes: node.CapacityBytes, Position: n.getPosition(),
			Proof: StartupProof{Previous: record.Confirmed, DiskPosition: *record.Pending}, RunID: n.RunID,
		})
		return err
	})
	if err != nil {
		return err
	}
	// The recovery record now has this incarnation. Controllers that lose it learn it from there, and so do not take this disk for an old one.
	n.keeper.Store()
	n.LostState, n.incarnation, n.isEmptyDisk = reply.LostState, record.Pending.Incarnation, false
	record.Confirmed, record.Pending, record.ChangeSerial = n.incarnation, nil, 0
	return storeRecord(node.Disk, record)
}

func storeRecord(disk Disk, record incarnationRecord) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return disk.StoreIncarnationRecord(encoded)
}

// NotifyPosition must be called after each sync, with the synced position. It
// costs an atomic operation, and never blocks.
func (n *NodeClient) NotifyPosition(position uint64) {
	for known := n.position.Load(); position > known; known = n.position.Load() {
		if n.position.CompareAndSwap(known, position) {
			wait.SendSignal(n.positionChanged)
		}
	}
}

// StartReporting answers status requests with collectReport, which must describe
// the state at the time of its call. Until then, status counts the node as down.
func (n *NodeClient) StartReporting(collectReport func(*ReportRequest) NodeReport) {
	n.AnswerReportRequests(func(request *ReportRequest) NodeReport {
		if request.SyncsRecords {
			n.keeper.recordGroupDeletion(request.DeletedGroup, request.DeletedLineage)
			n.waitForShards()
			n.keeper.Store()
		}
		return collectReport(request)
	})
}

// Close reports the last position, so that a copy of the disk from just before a shutdown is known to be old.
func (n *NodeClient) Close() {
	ctx, cancel := context.WithTimeout(n.lifetime, positionInterval)
	defer cancel()
	if err := n.FlushPosition(ctx); err != nil {
		n.logger.Debug("final position report failed", "error", err)
	}
	n.Client.Close()
}

func (n *NodeClient) runPositionReports() {
	for wait.ReceiveSignal(n.lifetime, n.positionChanged) {
		start := time.Now()
		if err := n.FlushPosition(n.lifetime); isRetryable(err) {
			wait.SendSignal(n.positionChanged)
		}
		wait.Sleep(n.lifetime, positionInterval-time.Since(start))
	}
}

// FlushPosition returns once the controllers have stored the last notified position.
func (n *NodeClient) FlushPosition(ctx context.Context) error {
	return send(ctx, n.transport, ReportPositionEndpoint, &DiskPosition{Incarnation: n.incarnation, Position: n.position.Load()})
}
