package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNamingIsRepeatedUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for refusalDuration, expected := range map[time.Duration]error{firstNamingTimeout / 2: nil, time.Hour: errNameNotStored} {
			startTime := time.Now()
			err := repeatNaming(t.Context(), func(context.Context) error {
				if time.Since(startTime) < refusalDuration {
					return errNameNotStored
				}
				return nil
			})
			require.Equal(t, expected, err)
			require.LessOrEqual(t, time.Since(startTime), firstNamingTimeout)
		}
	})
}
