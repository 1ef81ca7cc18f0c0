//go:build !linux

package netio

import (
	"math"
	"time"
)

// Alarm is a timer of the runtime. Only Linux has a cheaper one.
type Alarm struct{ timer *time.Timer }

// NewAlarm returns a stopped alarm.
func NewAlarm(onExpiry func()) (*Alarm, error) {
	return &Alarm{time.AfterFunc(math.MaxInt64, onExpiry)}, nil
}

// Set makes the alarm fire once, after a positive delay.
func (a *Alarm) Set(delay time.Duration) { a.timer.Reset(delay) }

// Stop cancels Set.
func (a *Alarm) Stop() { a.timer.Stop() }

// Close stops the alarm.
func (a *Alarm) Close() { a.Stop() }
