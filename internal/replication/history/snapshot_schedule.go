package history

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// MaxScheduledSnapshots limits each count of a SnapshotSchedule.
const MaxScheduledSnapshots = 1000

// SnapshotSchedule has, for each period, the number of snapshots to keep. A count of 0 neither creates nor deletes any.
type SnapshotSchedule struct {
	Hourly int `json:"hourly,omitempty"`
	Daily  int `json:"daily,omitempty"`
	Weekly int `json:"weekly,omitempty"`
}

// codeSnapshotSchedule is no method, because package client exports the type.
func codeSnapshotSchedule(s *SnapshotSchedule, c *codec.Codec) {
	codec.Int(c, &s.Hourly)
	codec.Int(c, &s.Daily)
	codec.Int(c, &s.Weekly)
}

// getCounts is indexed like schedulePeriods.
func (s *SnapshotSchedule) getCounts() []int { return []int{s.Hourly, s.Daily, s.Weekly} }

func (s *SnapshotSchedule) validate() (err error) {
	for _, count := range s.getCounts() {
		err = cmp.Or(err, checkLimit("scheduled snapshot count", count, MaxScheduledSnapshots))
	}
	return err
}

// schedulePeriod names its snapshots by prefix and the start of the period in UTC. Weeks start on Monday.
type schedulePeriod struct {
	prefix, layout string
	length         time.Duration
}

var schedulePeriods = []schedulePeriod{
	{"hourly-", "2006-01-02T15Z", time.Hour},
	{"daily-", time.DateOnly, 24 * time.Hour},
	{"weekly-", time.DateOnly, 7 * 24 * time.Hour},
}

// findSchedulePeriod returns the index of the period that uses name, or -1.
func findSchedulePeriod(name string) int {
	return slices.IndexFunc(schedulePeriods, func(period schedulePeriod) bool {
		start, hasPrefix := strings.CutPrefix(name, period.prefix)
		if !hasPrefix {
			return false
		}
		_, err := time.Parse(period.layout, start)
		return err == nil
	})
}

// requestMaintenance ignores a time of 0.
func (s *SnapshotState) requestMaintenance(unixNanoseconds int64) {
	if unixNanoseconds != 0 {
		s.MaintenanceTime = min(cmp.Or(s.MaintenanceTime, unixNanoseconds), unixNanoseconds)
	}
}

// applyMaintainSnapshots depends only on the batch's time, so it does not matter which members submit it, or how often.
func (a *applier) applyMaintainSnapshots(*Change) Status {
	state := &a.state.Snapshots
	if state.MaintenanceTime == 0 || !a.hasTimePassed(state.MaintenanceTime) {
		return StatusNotFound
	}
	var snapshots []Snapshot
	for _, value := range kv.ScanPrefix(a.effects.Writes, a.keys.makeSnapshotKey("")) {
		snapshots, a.work = append(snapshots, decodeSnapshot(value)), a.work+scannedPathWork
	}
	slices.SortFunc(snapshots, func(a, b Snapshot) int { return cmp.Compare(a.ID, b.ID) })
	state.MaintenanceTime = 0
	byPeriod := make([][]Snapshot, len(schedulePeriods))
	for _, snapshot := range snapshots {
		switch index := findSchedulePeriod(snapshot.Name); {
		case index >= 0:
			byPeriod[index] = append(byPeriod[index], snapshot)
		case snapshot.ExpiryTime != 0 && a.hasTimePassed(snapshot.ExpiryTime):
			a.removeSnapshot(&snapshot)
		default:
			state.requestMaintenance(snapshot.ExpiryTime)
		}
	}
	for index, count := range a.state.Settings.SnapshotSchedule.getCounts() {
		if count > 0 {
			a.rotateSnapshots(schedulePeriods[index], byPeriod[index], count)
		}
	}
	return StatusOK
}

// rotateSnapshots adds the present period's snapshot to snapshots, and keeps the newest keptCount.
// It deletes by count and not by age, so neither an outage nor a step of the clocks deletes more than one.
func (a *applier) rotateSnapshots(period schedulePeriod, snapshots []Snapshot, keptCount int) {
	start := time.Unix(0, a.verifiedTime).UTC().Truncate(period.length)
	created := Snapshot{Name: period.prefix + start.Format(period.layout), Version: a.state.Head.Version}
	if a.getValue(a.keys.makeSnapshotKey(created.Name)) == nil {
		a.addSnapshot(&created)
		snapshots = append(snapshots, created)
	}
	for index := range len(snapshots) - keptCount {
		a.removeSnapshot(&snapshots[index])
	}
	a.state.Snapshots.requestMaintenance(start.Add(period.length).UnixNano())
}
