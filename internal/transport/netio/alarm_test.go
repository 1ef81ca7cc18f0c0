package netio

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlarmFiresAfterEachSet(t *testing.T) {
	expiries := make(chan time.Time, 4)
	alarm, err := NewAlarm(func() { expiries <- time.Now() })
	require.NoError(t, err)
	defer alarm.Close()
	for range 2 {
		alarm.Set(time.Hour)
		alarm.Stop()
		setAt := time.Now()
		alarm.Set(10 * time.Millisecond)
		require.GreaterOrEqual(t, (<-expiries).Sub(setAt), 10*time.Millisecond)
	}
	require.Empty(t, expiries)
}
