package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAllocationIsBusyOnlyWhileItsWriterChangesOften(t *testing.T) {
	for name, test := range map[string]struct {
		writerCount uint64
		period      time.Duration
		isBusy      bool
	}{
		"one fast writer":  {1, time.Millisecond, false},
		"two slow writers": {2, 300 * time.Millisecond, false},
		"two fast writers": {2, 200 * time.Millisecond, true},
	} {
		var meter writerMeter
		var now time.Duration
		for index := range uint64(100) {
			now += test.period
			meter.recordWrite(1+index%test.writerCount, now)
		}
		require.Equal(t, test.isBusy, meter.isBusy(now+time.Second), name)
		require.False(t, meter.isBusy(now+maxCredit), name)
	}
}
