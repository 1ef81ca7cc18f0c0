package taskqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPoolBoundsItsWorkersAndRunsEveryTask(t *testing.T) {
	const workerCount, taskCount = 2, 10
	pool, started, released := NewPool(workerCount), make(chan int, taskCount), make(chan struct{})
	for index := range taskCount {
		pool.Submit(func() {
			started <- index
			<-released
		})
	}
	require.ElementsMatch(t, []int{0, 1}, []int{<-started, <-started})
	for expected := workerCount; expected < taskCount; expected++ {
		require.Empty(t, started)
		released <- struct{}{}
		require.Equal(t, expected, <-started)
	}
	close(released)
}
