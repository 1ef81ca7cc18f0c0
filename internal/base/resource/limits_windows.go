package resource

import "math"

// getDescriptorLimit returns the maximum, because Windows has no configurable limit on handles.
func getDescriptorLimit() int { return math.MaxInt32 }
