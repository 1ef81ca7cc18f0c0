package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// tagInstallation is the last byte of the key in kv.SpaceCollection that has an InstallationProgress.
const tagInstallation = 'i'

// ErrInstallationEnded means that the replica was erased, has changed its slot, or awaits another state.
var ErrInstallationEnded = errors.New("the replica no longer installs this state transfer")

// InstallationPhase values are stored, and follow each other in this order.
type InstallationPhase uint8

// The phases after PhaseCheck make the local keys agree with the replicated ones. See Installation.Reconcile.
const (
	PhaseCopy InstallationPhase = iota
	PhaseCheck
	phaseSweepStaged
	phaseSweepFragments
	phaseSweepMissing
	phaseRecordMissing
	phaseCountMissing
)

// TransferNames identifies a state transfer at the peers that hold it open.
type TransferNames struct {
	// FirstSource has chosen the name FirstTransfer. All other peers use Transfer.
	FirstSource             cluster.NodeID
	FirstTransfer, Transfer cluster.UniqueID
}

// GetName returns the name of the state transfer at peer.
func (n *TransferNames) GetName(peer cluster.NodeID) cluster.UniqueID {
	if peer == n.FirstSource {
		return n.FirstTransfer
	}
	return n.Transfer
}

// InstallationProgress is written together with each step, so an installation continues after a restart.
type InstallationProgress struct {
	Phase InstallationPhase
	// Cursor is the last copied key in PhaseCopy, and otherwise the first key that the phase has yet to handle. It is nil at the start.
	Cursor []byte
	TransferNames
}

// Code implements codec.Value.
func (p *InstallationProgress) Code(c *codec.Codec) {
	codec.Uint(c, &p.Phase)
	c.Bytes(&p.Cursor)
	codec.Uint(c, &p.FirstSource)
	p.FirstTransfer.Code(c)
	p.Transfer.Code(c)
}

// installationIdentity changes with anything that invalidates the earlier steps.
type installationIdentity struct {
	head       history.Head
	digest     uint64
	slot       cluster.Slot
	startEpoch cluster.Epoch
}

func (r *Replica) getInstallationIdentity() installationIdentity {
	return installationIdentity{r.GetCommitted(), r.header.State.Digest, r.header.Slot, r.startEpoch}
}

// Installation replaces a replica's keys in steps of bounded length and memory. Each step needs the replica locked.
type Installation struct {
	InstallationProgress
	// State is the one that is being installed.
	State    history.State
	identity installationIdentity
	// isStored is false below cluster version 5, because an earlier release would not delete the progress.
	isStored bool
	reconciliation
}

// NewInstallation follows BeginStateTransfer. With isStored, ResumeInstallation continues it.
func (r *Replica) NewInstallation(names TransferNames, isStored bool) *Installation {
	i := &Installation{State: r.header.State, identity: r.getInstallationIdentity(), isStored: isStored}
	i.TransferNames = names
	return i
}

// ResumeInstallation returns nil unless an interrupted installation has stored its progress.
func (r *Replica) ResumeInstallation() *Installation {
	value := r.store.Get(makeCollectionKey(r.allocation, tagInstallation))
	if value == nil || !r.header.Installing {
		return nil
	}
	i := r.NewInstallation(TransferNames{}, true)
	if decodeStored(value, &i.InstallationProgress); len(i.Cursor) == 0 {
		i.Cursor = nil
	}
	return i
}

func (r *Replica) deleteInstallationProgress(t *transaction) {
	t.deleteKey(makeCollectionKey(r.allocation, tagInstallation))
}

func (i *Installation) checkIdentity(r *Replica) error {
	if !r.header.Installing || r.getInstallationIdentity() != i.identity {
		return fmt.Errorf("allocation %v: %w", r.allocation, ErrInstallationEnded)
	}
	return nil
}

// writeStep stores t with the progress, and ends t. A step without changes stores nothing, because repeating it is cheap.
func (i *Installation) writeStep(r *Replica, t *transaction) {
	if len(t.mutations) == 0 {
		t.release()
		return
	}
	if i.isStored {
		t.setKey(makeCollectionKey(r.allocation, tagInstallation), codec.Encode(&i.InstallationProgress))
	}
	r.writeTransaction(t)
}

// StorePage makes the keys in the page's range equal to it. It writes only the differences, which may fit on a full disk.
// The range may have any number of keys to delete, so the caller repeats the call until isDone.
func (i *Installation) StorePage(r *Replica, page *StateTransferPage) (isDone bool, err error) {
	if err := i.checkIdentity(r); err != nil {
		return false, err
	}
	if index := slices.IndexFunc(page.Entries, r.isInvalidEntry); index >= 0 {
		return false, fmt.Errorf("allocation %v: state transfer has the invalid entry %q", r.allocation, page.Entries[index].Key)
	}
	t, deletedBytes, isDone := r.beginTransaction(), 0, true
	// CollectDeleted removes the other keys of a deleted allocation, after its fragments have freed space for that.
	for change := range page.scanDifferences(r.store, r.allocation, i.State.Deleted) {
		t.mutations = append(t.mutations, change)
		if change.Value == nil {
			deletedBytes += len(change.Key)
		}
		if deletedBytes >= maxDeletionBytes {
			page.skipTo(change.Key)
			isDone = false
			break
		}
	}
	switch {
	case !isDone:
		i.Cursor = page.After
	case page.IsLast:
		i.Phase, i.Cursor = PhaseCheck, nil
	default:
		i.Cursor = bytes.Clone(page.Entries[len(page.Entries)-1].Key)
	}
	i.writeStep(r, t)
	return isDone, nil
}

func (r *Replica) isInvalidEntry(entry kv.Mutation) bool {
	return len(entry.Key) < kv.PrefixLength || len(entry.Value) == 0 ||
		!slices.Contains(kv.ReplicatedSpaces, kv.Space(entry.Key[0])) || cluster.ParseAllocationKey(entry.Key[1:]) != r.allocation
}

// CheckCompleteness ends PhaseCheck. It reads all replicated keys, and needs no lock, because only the installation changes them.
// After an error, the caller must Abandon the installation.
func (i *Installation) CheckCompleteness(store kv.Store, allocation cluster.AllocationID) error {
	view := store.NewSnapshot()
	defer view.Close()
	if err := history.CheckCompleteness(view, allocation, &i.State); err != nil {
		return fmt.Errorf("allocation %v: state transfer is incomplete: %w", allocation, err)
	}
	i.Phase++
	return nil
}

// Abandon makes the next installation begin with the first page.
func (i *Installation) Abandon(r *Replica) {
	if i.checkIdentity(r) == nil {
		t := r.beginTransaction()
		r.deleteInstallationProgress(t)
		r.writeTransaction(t)
	}
}

// FinishStateTransfer takes all steps that follow the last page at once, so it is only for a small replica.
// If the pages lacked keys, it changes nothing and returns an error.
func (r *Replica) FinishStateTransfer() error {
	i := r.NewInstallation(TransferNames{}, false)
	i.Phase = PhaseCheck
	err := i.CheckCompleteness(r.store, r.allocation)
	for err == nil && r.header.Installing {
		_, err = i.Reconcile(r)
	}
	return err
}

// FreeDeletedContent deletes the fragments before Installation.Reconcile would, if the state that is being installed is deleted.
func (r *Replica) FreeDeletedContent() {
	if r.header.Installing && r.header.State.Deleted {
		r.dropSkippedUndoneBatches()
		isUndone := r.listUndoneBlobs()
		r.deleteKeys(kv.SpaceFragment, func(key []byte) bool { return r.isUnneededFragment(key, false, isUndone) })
	}
}
