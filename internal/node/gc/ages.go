package gc

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// A crash loses at most these intervals of age records and of uptime, which only delays collection.
const (
	ageFlushDelay    = time.Minute
	uptimeFlushDelay = 10 * time.Minute
)

// The last byte of a key in kv.SpaceCollection.
const (
	tagCollected = 'c' // a deleted allocation needs no further work
	tagAges      = 'l'
)

var uptimeKey = append([]byte{byte(kv.SpaceNode)}, "uptime"...)

func makeKey(allocation cluster.AllocationID, tag byte) []byte {
	return append(kv.MakeKey(kv.SpaceCollection, allocation, 1), tag)
}

// ageRecord is the stored part of a tracker. An observation with version 0 is unset.
type ageRecord struct {
	timeline timeline
	// uploads is the start of the present period of Timeouts.Upload.
	uploads observation
	// lostFile is the first time that the present set of lost files blocked pruning. Its version is a digest of that set.
	lostFile observation
}

// Code implements codec.Value.
func (l *ageRecord) Code(c *codec.Codec) {
	codec.Slice(c, (*[]observation)(&l.timeline), (*observation).Code)
	l.uploads.Code(c)
	l.lostFile.Code(c)
}

// getUptime returns for how long nodes have run on this store. Unlike a wall clock, it cannot be too high.
func (c *Collector) getUptime() time.Duration { return c.env.Clock.GetElapsed() + c.uptimeOffset }

func loadUptime(reader kv.Reader) time.Duration {
	var stored observation
	if value := reader.Get(uptimeKey); value == nil || codec.Decode(value, &stored) != nil {
		return 0
	}
	return stored.uptime
}

func (c *Collector) loadAgeRecords(reader kv.Reader) (allocations []cluster.AllocationID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, value := range kv.ScanPrefix(reader, []byte{byte(kv.SpaceCollection)}) {
		if t := new(tracker); key[kv.PrefixLength] == tagAges && codec.Decode(bytes.Clone(value), &t.ageRecord) == nil {
			allocation := cluster.ParseAllocationKey(key[1:])
			c.trackers[allocation] = t
			allocations = append(allocations, allocation)
			c.flushes.Add(struct{}{}, uptimeFlushDelay)
		}
	}
	return allocations
}

// scheduleFlush requires the mutex.
func (c *Collector) scheduleFlush(allocation cluster.AllocationID) {
	if len(c.unflushed) == 0 {
		c.flushes.Add(struct{}{}, ageFlushDelay)
	}
	c.unflushed[allocation] = true
}

func (c *Collector) runFlush(_ struct{}, done func(error)) {
	c.Flush()
	done(nil)
}

// Flush stores the age records that have changed, with the uptime. The node calls it before it closes the store.
func (c *Collector) Flush() {
	c.mutex.Lock()
	var mutations []kv.Mutation
	for _, allocation := range slices.SortedFunc(maps.Keys(c.unflushed), cluster.AllocationID.Compare) {
		mutation := kv.Mutation{Key: makeKey(allocation, tagAges)}
		if t := c.trackers[allocation]; t != nil {
			mutation.Value = codec.Encode(&t.ageRecord)
		}
		mutations = append(mutations, mutation)
	}
	clear(c.unflushed)
	hasTrackers := len(c.trackers) > 0
	c.mutex.Unlock()
	if hasTrackers {
		c.flushes.Add(struct{}{}, uptimeFlushDelay)
	}
	if hasTrackers || len(mutations) > 0 {
		c.store.Write(append(mutations, kv.Mutation{Key: uptimeKey, Value: codec.Encode(&observation{uptime: c.getUptime()})}))
	}
}
