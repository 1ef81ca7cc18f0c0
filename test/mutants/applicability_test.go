//go:build !race

package mutants

import "testing"

// TestEveryMutantApplies compiles nothing, so it is the quick check after a refactoring.
func TestEveryMutantApplies(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, "../..", m) })
	}
}
