package injector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// Six members cannot decide a batch, and a listing waits for one. So the loss of four must not interrupt a prune,
// which a member begins by itself. In return, no undecided batch is excused after that loss.

const (
	// suspendedRetention lets no version expire during a run.
	suspendedRetention = 365 * 24 * time.Hour
	// idleInterval exceeds the delay from a prune to its releases in data allocations.
	idleInterval = 1500 * time.Millisecond
	// expiringAllocation has a version that expires about expiryDelay after scheduleExpiry.
	expiringAllocation = "faults-expiring"
	expiryDelay        = 2 * time.Second
)

func (i *injector) setRetention(retention time.Duration, names ...string) {
	for _, name := range names {
		i.retryStep(func(ctx context.Context) error {
			return i.observer.Allocation(name).UpdateSettings(ctx, client.SettingsUpdate{Retention: &retention})
		})
	}
}

// suspendPrunes follows the end of the load. It returns once the members agree, and have decided no batch for idleInterval.
func (i *injector) suspendPrunes() {
	i.setRetention(suspendedRetention, workload.ListAllocations()...)
	var previous map[string]uint64
	for versions := i.waitForConvergence(); i.err == nil && !maps.Equal(versions, previous); versions = i.waitForConvergence() {
		previous = versions
		i.sleep(idleInterval)
	}
}

// waitForConvergence returns the version of each allocation.
func (i *injector) waitForConvergence() map[string]uint64 {
	versions := map[string]uint64{}
	i.runStep(func(ctx context.Context) error {
		inspections, isConverged := workload.WaitForConvergence(ctx, i.observer)
		if !isConverged {
			return errors.New("the members did not converge after the clients stopped")
		}
		for _, inspection := range inspections {
			versions[inspection.Allocation] = inspection.Members[0].Version
		}
		return nil
	})
	return versions
}

// scheduleExpiry makes a prune fall due after the kills that follow. checkListing requires that this prune has blocked nothing.
func (i *injector) scheduleExpiry() (checkListing func()) {
	if i.err != nil {
		return func() {}
	}
	allocation, startTime := i.observer.Allocation(expiringAllocation), time.Now()
	i.retryStep(func(ctx context.Context) error {
		if _, err := i.observer.CreateAllocation(ctx, expiringAllocation); err != nil && !errors.Is(err, client.ErrAllocationExists) {
			return err
		}
		_, firstErr := allocation.PutBytes(ctx, "file", []byte("first"), client.PutOptions{})
		_, secondErr := allocation.PutBytes(ctx, "file", []byte("second"), client.PutOptions{})
		return errors.Join(firstErr, secondErr)
	})
	// The retention counts from the puts. A slow machine gets a longer one, so that the kills precede the prune there too.
	retention := (4*time.Since(startTime) + expiryDelay).Round(time.Second)
	i.setRetention(retention, expiringAllocation)
	// A prune waits for up to half the retention more.
	prunedAt := time.Now().Add(2 * retention)
	i.retryStep(func(ctx context.Context) error { return workload.CheckConvergence(ctx, allocation) })
	return func() {
		i.sleep(time.Until(prunedAt))
		i.runStep(func(ctx context.Context) error {
			if _, err := allocation.ListPage(ctx, client.ListOptions{}); err != nil {
				return fmt.Errorf("list %s with four nodes down, after its retention of %v: %w", expiringAllocation, retention, err)
			}
			return nil
		})
	}
}
