package server

import "github.com/picoleta/ostraka/internal/base/kv"

func makeWitnessKey(name string) []byte {
	return append([]byte{byte(kv.SpaceNode)}, "witness/"+name...)
}

// LoadWitnessRecord implements api.Disk.
func (d *disk) LoadWitnessRecord(name string) []byte { return d.store.Get(makeWitnessKey(name)) }

// WriteWitnessRecords implements api.Disk.
func (d *disk) WriteWitnessRecords(records map[string][]byte) uint64 {
	var mutations []kv.Mutation
	for name, record := range records {
		mutations = append(mutations, kv.Mutation{Key: makeWitnessKey(name), Value: record})
	}
	return uint64(d.store.Write(mutations))
}
