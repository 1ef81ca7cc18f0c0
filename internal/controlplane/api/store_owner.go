package api

import (
	"encoding/json"
	"fmt"
)

// StoreOwner identifies the node to which a store belongs.
type StoreOwner struct {
	ClusterID string
	Node      uint32
}

// ParseStoreOwner takes a record that a Disk has stored. Unless isConfirmed, the owner has never served, and the store has no data.
func ParseStoreOwner(stored []byte) (owner StoreOwner, isConfirmed bool, err error) {
	var record incarnationRecord
	if err := json.Unmarshal(stored, &record); err != nil {
		return owner, false, fmt.Errorf("decode incarnation record: %w", err)
	}
	return StoreOwner{ClusterID: record.ClusterID, Node: record.Node}, record.Confirmed != 0, nil
}

func (o StoreOwner) String() string {
	return fmt.Sprintf("node %d of cluster %.12s", o.Node, o.ClusterID)
}
