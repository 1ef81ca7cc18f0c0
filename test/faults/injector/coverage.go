package injector

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
	"github.com/picoleta/ostraka/test/faults/workload"
)

// waitForExpectedOperations extends the load until each kind of random operation has succeeded. A short run can lack a rare kind.
// A timeout is no error here, because the checker reports the missing kinds.
func (i *injector) waitForExpectedOperations(ctx context.Context) error {
	// Only episodes make stalled uploads.
	missingNames := slices.DeleteFunc(slices.Clone(expectedOperations), func(name string) bool { return strings.HasSuffix(name, " stalled") })
	for {
		hasSucceeded := map[string]bool{}
		err := record.Scan(i.config.GetRecordDirectory(), record.Visitor{OnReturn: func(operation *record.Operation) {
			if operation.Response.Outcome == record.OutcomeOK {
				hasSucceeded[operation.Request.FormatName()] = true
			}
		}})
		missingNames = slices.DeleteFunc(missingNames, func(name string) bool { return hasSucceeded[name] })
		if err != nil || len(missingNames) == 0 {
			return err
		}
		if i.logEvent("  wait for a success of %q", missingNames); !workload.Sleep(ctx, time.Second) {
			return nil
		}
	}
}
