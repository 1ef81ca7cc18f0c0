package wire

// baseCounterLimit is above every counter that a coordinator takes from its clock.
const baseCounterLimit = 1 << 62

// GetMaxCounter returns the highest ballot counter that a member accepts now. A fixed limit would let one writer
// promise it, and so leave no higher ballot for any other. This one rises by a million each second.
// A refusal is always safe, so a wrong clock costs only time, and only after such a promise.
func GetMaxCounter(clock Clock) uint64 { return baseCounterLimit + GetClockCounter(clock) }

// GetClockCounter returns the wall time as a ballot counter.
func GetClockCounter(clock Clock) uint64 {
	return uint64(min(max(clock.GetWallTime().UnixMicro(), 0), baseCounterLimit))
}

// IsCounterAllowed reads clock only for a counter that no correct coordinator has started from.
func IsCounterAllowed(counter uint64, clock Clock) bool {
	return counter <= baseCounterLimit || counter <= GetMaxCounter(clock)
}
