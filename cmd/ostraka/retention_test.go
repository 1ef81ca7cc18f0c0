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

// memberTime is far from the local clock, which no result may depend on.
var memberTime = time.Now().Add(100 * day)

func (fakeHistory) GetTime(context.Context) (time.Time, error) { return memberTime, nil }

func (h fakeHistory) GetSummary(context.Context) (client.Summary, error) {
	return client.Summary{Settings: client.Settings{Retention: h.retention}}, nil
}

func (h fakeHistory) FindVersionAtTime(_ context.Context, instant time.Time) (version uint64, err error) {
	for _, age := range h.ages {
		if age > memberTime.Sub(instant) {
			version++
		}
	}
	return version, nil
}

func TestRetentionInMinutesThatDestroysVersionsIsRefused(t *testing.T) {
	history := fakeHistory{retention: 30 * day, ages: []time.Duration{20 * day, 2 * day, time.Minute}}
	require.EqualError(t, checkRetentionUnit(t.Context(), history, 6*time.Minute),
		"--retention 6m is 6 minutes, and destroys the versions before 2; add --force, or write 186d for months")

	require.NoError(t, checkRetentionUnit(t.Context(), history, 10*time.Second), "seconds are not ambiguous")
	require.NoError(t, checkRetentionUnit(t.Context(), history, time.Hour), "hours are not ambiguous")
	require.NoError(t, checkRetentionUnit(t.Context(), fakeHistory{30 * day, history.ages[2:]}, 6*time.Minute), "all versions are recent")
	require.NoError(t, checkRetentionUnit(t.Context(), fakeHistory{time.Minute, history.ages}, 6*time.Minute), "the retention grows")
}

func TestAgeCountsFromTheTimeOfTheMembers(t *testing.T) {
	var value timeValue
	require.NoError(t, value.Set("90m"))
	instant, err := value.resolveTime(t.Context(), fakeHistory{})
	require.NoError(t, err)
	require.Equal(t, memberTime.Add(-90*time.Minute), instant)
}

type deniedClock struct{ fakeHistory }

func (deniedClock) GetTime(context.Context) (time.Time, error) {
	return time.Time{}, client.ErrPermission
}

func TestAgeCountsFromTheLocalTimeIfTheMembersDenyTheirs(t *testing.T) {
	value := timeValue{age: new(time.Hour)}
	instant, err := value.resolveTime(t.Context(), deniedClock{})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(-time.Hour), instant, time.Minute)
}
