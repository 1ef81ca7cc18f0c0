package api

import (
	"encoding/json"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/security"
)

// StoreOwner identifies the node to which a store belongs.
type StoreOwner struct {
	ClusterID string `json:"cluster_id"`
	Node      uint32 `json:"node"`
}

// GetStoreOwner returns the node that credentials identify.
func GetStoreOwner(credentials *security.Credentials) StoreOwner {
	return StoreOwner{ClusterID: credentials.GetClusterID(), Node: credentials.Self.ID}
}

// ParseStoreOwner takes a record that a Disk has stored. Unless isConfirmed, the owner has never served, and the store has no data.
func ParseStoreOwner(stored []byte) (owner StoreOwner, isConfirmed bool, err error) {
	var record incarnationRecord
	if err := json.Unmarshal(stored, &record); err != nil {
		return owner, false, fmt.Errorf("decode incarnation record: %w", err)
	}
	return record.StoreOwner, record.Confirmed != 0, nil
}

func (o StoreOwner) String() string {
	return fmt.Sprintf("node %d of cluster %.12s", o.Node, o.ClusterID)
}

// PrecedesFirstGroup reports whether the RecoveryRecord in a store proves that its controllers had formed no group, so that
// it has no replica.
func PrecedesFirstGroup(loadRecoveryRecord func(name string) ([]byte, error)) bool {
	var progress Progress
	stored, err := loadRecoveryRecord(progressRecord)
	return err == nil && json.Unmarshal(stored, &progress) == nil && progress.PrecedesFirstGroup()
}

// PrecedesFirstGroup reports whether the node's controllers had formed no group.
func (p *Progress) PrecedesFirstGroup() bool {
	return p.Origin != 0 && p.UpgradeSerial == 0 && p.Counters.Group == 0
}
