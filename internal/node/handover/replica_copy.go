package handover

import (
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A request fetches at most these numbers of fragments, which is below 3 MiB.
const (
	maxInlineFetchCount = 64
	maxStagedFetchCount = 4
)

var (
	errHistoryChanged = errors.New("history changed while its fragments were copied")
	errUnreadable     = errors.New("the disk of the slot's member fails to read a fragment")
)

// replicaCopy is the part of a pass for one allocation.
type replicaCopy struct {
	*pass
	*wire.ListedReplica
}

// start copies the committed fragments last. Whatever the successor commits afterwards, it
// already has the predecessor's fragments of it, as tentative, undone or staged ones.
func (c *replicaCopy) start(done func(error)) {
	runInOrder(done, c.copyHistory, c.copyVotingState, c.copyStagedFragments, c.copyCommittedFragments)
}

func (c *replicaCopy) withReplica(use func(*replica.Replica) error) error {
	var err error
	if !c.host.WithIncomingReplica(c.group, c.Allocation, func(replica *replica.Replica) { err = use(replica) }) {
		return errMapChanged
	}
	return err
}

func (c *replicaCopy) checkHistory() error {
	return c.withReplica(func(replica *replica.Replica) error {
		if replica.GetHeader().Installing || replica.GetCommitted().Version < c.State.Committed {
			return fmt.Errorf("allocation %v: no member has supplied the history up to version %d", c.Allocation, c.State.Committed)
		}
		return nil
	})
}

func (c *replicaCopy) copyHistory(done func(error)) {
	if err := c.checkHistory(); err == nil || errors.Is(err, errMapChanged) {
		done(err)
		return
	}
	c.repairer.CatchUpThen(c.Allocation, c.State.Committed, !c.isThrottled, func() { done(c.checkHistory()) })
}

func (c *replicaCopy) copyVotingState(done func(error)) {
	if !c.group.IsHandingOver() {
		done(nil)
		return
	}
	var blobs []cluster.UniqueID
	err := c.withReplica(func(target *replica.Replica) (err error) {
		blobs, err = replica.ListVotingBlobs(&c.State, target.GetCommitted().Version)
		return err
	})
	if err != nil {
		done(err)
		return
	}
	var addresses []wire.FragmentAddress
	slot, fragments := c.group.Incoming.Slot, map[wire.FragmentAddress][]byte{}
	for _, blob := range blobs {
		addresses = append(addresses,
			wire.FragmentAddress{Blob: blob, Slot: erasure.GetExtraSlot(slot)}, wire.FragmentAddress{Blob: blob, Slot: slot})
	}
	collect := func(address wire.FragmentAddress, fragment []byte) error {
		fragments[address] = fragment
		return nil
	}
	isAbsent := func(blob cluster.UniqueID) bool {
		return fragments[wire.FragmentAddress{Blob: blob, Slot: slot}] == nil
	}
	c.fetchFragments(addresses, collect, func(err error) {
		// The fragment is damaged, or the predecessor has lost its disk.
		if err == nil && slices.ContainsFunc(blobs, isAbsent) {
			err = fmt.Errorf("allocation %v: the slot's member lacks a fragment of an undecided write: %w",
				c.Allocation, replica.ErrTentativeFragmentAbsent)
		}
		if err == nil {
			err = c.withReplica(func(replica *replica.Replica) error { return replica.InstallVotingState(&c.State, fragments) })
		}
		if errors.Is(err, replica.ErrTentativeFragmentAbsent) {
			// The other members can decide the batch. A later pass then finds it committed, with a record of each fragment to copy or rebuild.
			c.repairer.ResolveTail(c.Allocation, func(error) { done(err) })
			return
		}
		done(err)
	})
}

func (c *replicaCopy) copyStagedFragments(done func(error)) {
	if c.HasStagedBlobs {
		c.copyStagedPages(wire.FragmentAddress{}, done)
	} else {
		done(nil)
	}
}

func (c *replicaCopy) copyStagedPages(start wire.FragmentAddress, done func(error)) {
	reply := &wire.ListStagedReply{}
	request := &wire.ListStaged{Allocation: c.Allocation, Start: start}
	c.Environment.Transport.Call(c.predecessor, wire.ClassRepair, request, reply, func(err error) {
		if err != nil {
			done(fmt.Errorf("list the staged fragments of the slot's member: %w", err))
			return
		}
		c.fetchFragments(slices.DeleteFunc(reply.Addresses, c.hasFragment), c.storeStaged, func(err error) {
			if err != nil || reply.Next == nil {
				done(err)
			} else {
				c.copyStagedPages(*reply.Next, done)
			}
		})
	})
}

func (c *replicaCopy) hasFragment(address wire.FragmentAddress) bool {
	missing := replica.LoadMissingBlob(c.Store, c.Allocation, address.Blob)
	return !missing.IsLacking(c.Store, c.Allocation, address)
}

func (c *replicaCopy) storeStaged(address wire.FragmentAddress, fragment []byte) error {
	err := c.storeFragment(&wire.Stage{Address: address, Fragment: fragment})
	if err == nil {
		c.host.ObserveStage(c.Allocation, address.Blob)
	}
	return err
}

func (c *replicaCopy) storeCommitted(address wire.FragmentAddress, fragment []byte) error {
	return c.storeFragment(&wire.Stage{Address: address, Fragment: fragment, Committed: true})
}

func (c *replicaCopy) storeFragment(request *wire.Stage) error {
	return c.withReplica(func(replica *replica.Replica) error {
		// StatusBehind means that the history has released the blob meanwhile.
		if status := replica.Stage(request); status != wire.StatusOK && status != wire.StatusBehind {
			return fmt.Errorf("store a fragment: %w", wire.GetReplyError(status, nil))
		}
		return nil
	})
}

// copyCommittedFragments asks the predecessor for each fragment that the successor has recorded as missing.
func (c *replicaCopy) copyCommittedFragments(done func(error)) {
	var version uint64
	isNeeded := false
	err := c.withReplica(func(replica *replica.Replica) error {
		header := replica.GetHeader()
		version = header.State.Head.Version
		isNeeded = header.Installing || (header.MissingFragments > 0 && !header.State.Deleted)
		return nil
	})
	if err != nil || !isNeeded || c.isThrottled {
		done(err)
		return
	}
	c.copyMissingPages(version, wire.FragmentAddress{}, done)
}

func (c *replicaCopy) copyMissingPages(version uint64, start wire.FragmentAddress, done func(error)) {
	var addresses []wire.FragmentAddress
	err := c.withReplica(func(replica *replica.Replica) error {
		// A snapshot replaces the records of missing blobs, so the scan could overlook some.
		if replica.GetHeader().Installing || replica.GetCommitted().Version != version {
			return errHistoryChanged
		}
		addresses = c.scanMissing(replica.GetReader(), start)
		return nil
	})
	if err != nil || len(addresses) == 0 {
		done(err)
		return
	}
	next := addresses[len(addresses)-1]
	next.Stripe++
	c.fetchFragments(slices.DeleteFunc(addresses, c.hasFragment), c.storeCommitted, func(err error) {
		if err != nil {
			done(err)
		} else {
			c.copyMissingPages(version, next, done)
		}
	})
}

// scanMissing returns a page of the addresses of all stripes of the missing blobs, from start on.
func (c *replicaCopy) scanMissing(reader kv.Reader, start wire.FragmentAddress) (addresses []wire.FragmentAddress) {
	for missing := range replica.ScanMissingBlobs(reader, c.Allocation, start.Blob) {
		address := wire.FragmentAddress{Blob: missing.ID, Slot: c.group.Incoming.Slot}
		if missing.ID == start.Blob {
			address.Stripe = start.Stripe
		}
		for ; address.Stripe < erasure.CountStripes(missing.Size); address.Stripe++ {
			if len(addresses) == maxPageLength {
				return addresses
			}
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// fragmentSink takes one verified fragment.
type fragmentSink func(wire.FragmentAddress, []byte) error

// fetchFragments passes each of the fragments that the predecessor has intact to store.
func (c *replicaCopy) fetchFragments(addresses []wire.FragmentAddress, store fragmentSink, done func(error)) {
	if len(addresses) == 0 {
		done(nil)
		return
	}
	count := min(len(addresses), maxInlineFetchCount)
	if slices.ContainsFunc(addresses[:count], func(address wire.FragmentAddress) bool { return !address.Blob.IsInline() }) {
		count = min(count, maxStagedFetchCount)
	}
	request, reply := &wire.FetchFragments{Allocation: c.Allocation, Addresses: addresses[:count]}, &wire.FetchFragmentsReply{}
	c.Environment.Transport.Call(c.predecessor, wire.ClassRepair, request, reply, func(err error) {
		if err := wire.GetReplyError(reply.Status, err); err != nil {
			done(fmt.Errorf("fetch fragments from the slot's member: %w", err))
			return
		}
		if err := storeReply(request, reply, store); err != nil {
			done(err)
			return
		}
		fetchRest := func() { c.fetchFragments(addresses[count:], store, done) }
		if c.isThrottled {
			c.repairer.PaceCopy(reply.Fragments, fetchRest)
		} else {
			fetchRest()
		}
	})
}

func storeReply(request *wire.FetchFragments, reply *wire.FetchFragmentsReply, store fragmentSink) error {
	if len(reply.Fragments) != len(request.Addresses) {
		return fmt.Errorf("reply has %d fragments, expected %d", len(reply.Fragments), len(request.Addresses))
	}
	for i, fragment := range reply.Fragments {
		address := request.Addresses[i]
		if len(fragment) == 0 {
			continue
		}
		if !erasure.Verify(address.Blob, address.Stripe, address.Slot, fragment) {
			return fmt.Errorf("fragment of blob %v, stripe %d, has an invalid checksum", address.Blob, address.Stripe)
		}
		if err := store(address, fragment); err != nil {
			return err
		}
	}
	// The fragment may be intact, and the predecessor erases it after the handover. Repair rebuilds it if it can.
	if reply.HasUnreadable {
		return errUnreadable
	}
	return nil
}
