package taskqueue

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNestedTasksRunAfterTheOuterOneInOrder(t *testing.T) {
	var queue Serial
	var order []int
	queue.Run(func() {
		queue.Run(func() { order = append(order, 2) })
		queue.Run(func() { order = append(order, 3) })
		order = append(order, 1)
	})
	require.Equal(t, []int{1, 2, 3}, order)
}

func TestConcurrentTasksNeitherOverlapNorGetLost(t *testing.T) {
	var queue Serial
	var submitters sync.WaitGroup
	taskCount := 0
	for range 8 {
		submitters.Go(func() {
			for range 1000 {
				queue.Run(func() { taskCount++ })
			}
		})
	}
	submitters.Wait()
	require.Equal(t, 8000, taskCount)
}
