package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/picoleta/ostraka/client"
)

// versionSelector is a set of flags that name an earlier version, by its number, a time or a snapshot.
type versionSelector struct {
	version                             uint64
	instant                             timeValue
	snapshot                            string
	versionFlag, timeFlag, snapshotFlag *pflag.Flag
	// filePath, unless empty, also permits a pruned version of which the allocation has kept this file.
	filePath string
}

// addFlags defines --PREFIX-version, --PREFIX-time and --PREFIX-snapshot.
func (s *versionSelector) addFlags(command *cobra.Command, prefix, verb string) {
	flags := command.Flags()
	s.versionFlag = flags.VarPF((*versionValue)(&s.version), prefix+"-version", "", verb+" version `N` of the allocation, as log shows it")
	s.timeFlag = flags.VarPF(&s.instant, prefix+"-time", "", verb+" the version at a `time`: "+timeExamples)
	flags.StringVar(&s.snapshot, prefix+"-snapshot", "", verb+" the version of the snapshot with this `name`")
	s.snapshotFlag = flags.Lookup(prefix + "-snapshot")
	command.MarkFlagsMutuallyExclusive(s.versionFlag.Name, s.timeFlag.Name, s.snapshotFlag.Name)
}

func (s *versionSelector) isSet() bool {
	return s.versionFlag.Changed || s.timeFlag.Changed || s.snapshotFlag.Changed
}

// resolveVersion returns the selected version if the allocation retains it, or the current one if no flag is set.
func (s *versionSelector) resolveVersion(ctx context.Context, allocation *client.Allocation) (uint64, error) {
	if s.snapshotFlag.Changed {
		snapshot, err := allocation.GetSnapshot(ctx, s.snapshot)
		return snapshot.Version, err
	}
	if s.timeFlag.Changed {
		instant, err := s.instant.resolveTime(ctx, allocation)
		if err != nil {
			return 0, err
		}
		return allocation.FindVersionAtTime(ctx, instant)
	}
	summary, err := allocation.GetSummary(ctx)
	if !s.versionFlag.Changed {
		return summary.Version, err
	}
	if err == nil && (s.version < summary.OldestVersion || s.version > summary.Version) {
		class := client.ErrNotFound
		if s.version < summary.OldestVersion {
			// Only the members know whether the retention or the key's grant excludes the version.
			_, class = allocation.AtVersion(s.version).ListPage(ctx, client.ListOptions{PageSize: 1})
			if class == nil || s.hasKeptFile(ctx, allocation) {
				return s.version, nil
			}
			class = cmp.Or(errors.Unwrap(class), class)
		}
		err = fmt.Errorf("--%s %d: %w; %s has versions %d to %d",
			s.versionFlag.Name, s.version, class, allocation.GetName(), summary.OldestVersion, summary.Version)
	}
	return s.version, err
}

func (s *versionSelector) hasKeptFile(ctx context.Context, allocation *client.Allocation) bool {
	if s.filePath == "" {
		return false
	}
	_, err := allocation.AtVersion(s.version).Stat(ctx, s.filePath)
	return err == nil
}

// selectVersion returns a handle that reads the selected version, or allocation if no flag is set.
func (s *versionSelector) selectVersion(ctx context.Context, allocation *client.Allocation) (*client.Allocation, error) {
	if !s.isSet() {
		return allocation, nil
	}
	version, err := s.resolveVersion(ctx, allocation)
	return allocation.AtVersion(version), err
}

// useRemote is the function of that name, at the selected version.
func (s *versionSelector) useRemote(
	command *cobra.Command, remote string, use func(allocation *client.Allocation, path string) error,
) error {
	return useRemote(command, remote, func(allocation *client.Allocation, path string) error {
		allocation, err := s.selectVersion(command.Context(), allocation)
		if err != nil {
			return err
		}
		return use(allocation, path)
	})
}

// versionValue is a decimal flag value. The parser of pflag would read 010 as 8.
type versionValue uint64

func (v *versionValue) Set(text string) error {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return errors.New("expected a version as a decimal number")
	}
	*v = versionValue(version)
	return nil
}

func (v *versionValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (*versionValue) Type() string { return "version" }

const timeExamples = `"2027-01-06 15:04" (local), 2027-01-06T15:04:05Z, 90m or 2d (ago)`

// timeValue is a flag value such as those of timeExamples.
type timeValue struct {
	instant time.Time
	// age is nil unless the value is relative to the present.
	age *time.Duration
}

func (v *timeValue) resolveTime(ctx context.Context, allocation versionFinder) (time.Time, error) {
	if v.age == nil {
		return v.instant, nil
	}
	now, err := allocation.GetTime(ctx)
	if errors.Is(err, client.ErrPermission) {
		now, err = time.Now(), nil // A node of the format 2 release gives its time only to a key that may write.
	}
	return now.Add(-*v.age), err
}

func (v *timeValue) Set(text string) error {
	if age, isDuration := parseDuration(text); isDuration {
		*v = timeValue{age: new(age.Abs())}
		return nil
	}
	for _, layout := range []string{
		time.RFC3339, "2006-01-02 15:04:05Z07:00", time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly,
	} {
		if instant, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			*v = timeValue{instant: instant}
			return nil
		}
	}
	return errors.New("expected a time such as " + timeExamples)
}

func (v *timeValue) String() string {
	if v.instant.IsZero() {
		return ""
	}
	return formatTime(v.instant)
}

func (*timeValue) Type() string { return "time" }
