package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/testing/clienttest"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// Five lost nodes stop the read that follows the conflict, and four the second commit.
func TestConflictingCompletionFailsInTimeWithoutQuorum(t *testing.T) {
	t.Parallel()
	const refusalLimit, maxAttemptCount = 5 * time.Second, 3
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for _, lostCount := range []int{4, 5} {
		name := fmt.Sprint("lost-", lostCount)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, duration := clienttest.NewFixture(t, c, name), refusalLimit
			// A stall of the machine lengthens an attempt. With separate timeouts, none can take less than 6 s.
			for attempt := 0; attempt < maxAttemptCount && duration >= refusalLimit; attempt++ {
				duration = timeConflictingCompletion(t, f, lostCount)
			}
			require.Less(t, duration, refusalLimit)
		})
	}
}

// timeConflictingCompletion returns the duration of the second of two overlapping completions with equal content.
func timeConflictingCompletion(t *testing.T, f *clienttest.Fixture, lostCount int) time.Duration {
	origin := f.OpenOtherHandle()
	(*engine.Handle)(origin).LoseNodesAtConflict(lostCount, 2*time.Second)
	var completions []func() error
	for index, allocation := range []*client.Allocation{f.OpenOtherHandle(), origin} {
		upload, err := allocation.CreateUpload(t.Context(), "file", nil)
		require.NoError(t, err)
		part, err := upload.PutPart(t.Context(), 1, strings.NewReader("part"), client.PutOptions{})
		require.NoError(t, err)
		options := client.CompleteOptions{Attributes: map[string]string{engine.CompletionAttribute: fmt.Sprint(index)}}
		completions = append(completions, func() error {
			_, err := upload.Complete(t.Context(), []client.PartInfo{part}, options)
			return err
		})
	}
	require.NoError(t, completions[0]())
	startedAt := time.Now()
	require.Error(t, completions[1]())
	return time.Since(startedAt)
}
