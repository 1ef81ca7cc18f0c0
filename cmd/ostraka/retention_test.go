package main

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

// fakeHistory has the ages of its versions, the first one first.
type fakeHistory struct {
	retention time.Duration
	ages      []time.Duration
}

func (h fakeHistory) GetSummary(context.Context) (client.Summary, error) {
	return client.Summary{Settings: client.Settings{Retention: h.retention}}, nil
}

func (h fakeHistory) FindVersionAtTime(_ context.Context, instant time.Time) (version uint64, err error) {
	for _, age := range h.ages {
		if age > time.Since(instant) {
			version++
		}
	}
	return version, nil
}

func TestRetentionInMinutesThatDestroysVersionsIsRefused(t *testing.T) {
	now := time.Now()
	history := fakeHistory{retention: 30 * day, ages: []time.Duration{20 * day, 2 * day, time.Minute}}
	require.EqualError(t, checkRetentionUnit(t.Context(), history, 6*time.Minute, now),
		"--retention 6m is 6 minutes, and destroys the versions before 2; add --force, or write 186d for months")

	require.NoError(t, checkRetentionUnit(t.Context(), history, 10*time.Second, now), "seconds are not ambiguous")
	require.NoError(t, checkRetentionUnit(t.Context(), history, time.Hour, now), "hours are not ambiguous")
	require.NoError(t, checkRetentionUnit(t.Context(), fakeHistory{30 * day, history.ages[2:]}, 6*time.Minute, now), "all versions are recent")
	require.NoError(t, checkRetentionUnit(t.Context(), fakeHistory{time.Minute, history.ages}, 6*time.Minute, now), "the retention grows")
}
