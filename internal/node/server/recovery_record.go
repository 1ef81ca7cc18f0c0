package server

import (
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func makeRecoveryRecordKey(name string) []byte {
	return append([]byte{byte(kv.SpaceNode)}, "witness/"+name...)
}

// LoadRecoveryRecord implements api.Disk.
func (d *disk) LoadRecoveryRecord(name string) []byte {
	return d.store.Get(makeRecoveryRecordKey(name))
}

// WriteRecoveryRecords implements api.Disk.
func (d *disk) WriteRecoveryRecords(records map[string][]byte) uint64 {
	var mutations []kv.Mutation
	for name, record := range records {
		mutations = append(mutations, kv.Mutation{Key: makeRecoveryRecordKey(name), Value: record})
	}
	return uint64(d.store.Write(mutations))
}

// hasServed reports whether a registration of the store has been confirmed.
func (d *disk) hasServed() bool {
	_, isConfirmed, err := api.ParseStoreOwner(d.LoadIncarnationRecord())
	return err == nil && isConfirmed
}
