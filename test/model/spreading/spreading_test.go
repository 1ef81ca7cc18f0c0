package spreading

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDesignLosesAndLeaksNoBlob(t *testing.T) {
	for relocationCount := range 3 {
		t.Run(fmt.Sprint("relocations=", relocationCount), func(t *testing.T) {
			t.Parallel()
			stateCount, err := Check(Correct, relocationCount)
			require.NoError(t, err)
			t.Logf("%d states", stateCount)
		})
	}
}

func TestEachBrokenRuleIsDetected(t *testing.T) {
	for _, test := range []struct {
		variant         Variant
		relocationCount int
		expected        error
	}{
		{StoreBeforeReservation, 0, ErrLeak},
		{PublishAfterSeal, 0, ErrLoss},
		{PublishReleasedBlob, 0, ErrLoss},
		{FallbackReusesID, 0, ErrLeak},
		{CollectorReadsTail, 0, ErrLoss},
		{PublishedSetBeforeSeal, 0, ErrLoss},
		{SealPermitsPuts, 0, ErrLeak},
		{DeleteWithoutAbortRecord, 0, ErrLeak},
		{DequeueBeforeDeletion, 0, ErrLeak},
		{RelocationsShareID, 2, ErrLoss},
		{RelocationWithoutComparison, 2, ErrLeak},
		{RelocationKeepsSource, 1, ErrLeak},
		{AbsenceDeletes, 0, ErrLoss},
		{TombstoneDeletes, 0, ErrLoss},
		{OwnerOnlyInCatalog, 0, ErrLeak},
	} {
		t.Run(string(test.variant), func(t *testing.T) {
			t.Parallel()
			stateCount, err := Check(test.variant, test.relocationCount)
			require.ErrorIs(t, err, test.expected)
			t.Logf("after %d states: %v", stateCount, err)
		})
	}
}
