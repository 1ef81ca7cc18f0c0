package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newSnapshotCommand() *cobra.Command {
	complete := completeArguments(completeAllocation)
	return newParentCommand("snapshot", "Manage snapshots: named versions that outlive the retention",
		newSnapshotCreateCommand(),
		&cobra.Command{
			Use: "list ALLOCATION", Short: "List the snapshots of an allocation",
			Args: cobra.ExactArgs(1), ValidArgsFunction: complete, RunE: listSnapshots,
		},
		&cobra.Command{
			Use: "delete ALLOCATION NAME", Short: "Delete a snapshot; its space is freed after the allocation's retention",
			Args: cobra.ExactArgs(2), ValidArgsFunction: complete, RunE: deleteSnapshot,
		},
	)
}

func newSnapshotCreateCommand() *cobra.Command {
	var selector versionSelector
	var options client.SnapshotOptions
	var lockEnd timeValue
	command := &cobra.Command{
		Use: "create ALLOCATION NAME", Short: "Create a snapshot",
		Long: `Give the current version, or an earlier one, a name. Its files stay readable until the snapshot is deleted.
No data is copied, and the snapshot takes space only for the files that change afterwards.`,
		Example: "  ostraka snapshot create film final-cut\n  ostraka snapshot create film render-412 --expires 30d",
		Args:    cobra.ExactArgs(2), ValidArgsFunction: completeArguments(completeAllocation),
		RunE: func(command *cobra.Command, arguments []string) error {
			switch {
			case lockEnd.age != nil:
				return newUsageError("--locked-until needs a date or a time, such as 2030-01-31, because a lock cannot be shortened")
			case command.Flags().Changed("expires") && options.Lifetime == 0:
				return newUsageError("--expires must be positive; without it, the snapshot is kept until it is deleted")
			case options.Lifetime == client.UnlimitedRetention:
				options.Lifetime = 0
			}
			options.LockedUntil = lockEnd.instant
			return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
				defer deferSignals(command)()
				allocation, err := selector.selectVersion(command.Context(), allocation)
				if err != nil {
					return err
				}
				snapshot, err := allocation.CreateSnapshot(command.Context(), arguments[1], options)
				if err != nil {
					return err
				}
				return printWriteResult(command, snapshot, func(output io.Writer) {
					fmt.Fprintf(output, "created snapshot %s of version %d%s%s\n", escapeText(snapshot.Name), snapshot.Version,
						formatOptionalTime(", expires ", snapshot.ExpiresAt), formatOptionalTime(", locked until ", snapshot.LockedUntil))
				})
			})
		},
	}
	selector.addFlags(command, "at", "name")
	flags := command.Flags()
	flags.Var((*retentionValue)(&options.Lifetime), "expires", "delete the snapshot after this time, such as 12h or 30d")
	flags.Lookup("expires").DefValue = ""
	flags.Var(&lockEnd, "locked-until", "`time` before which nobody can delete the snapshot or the allocation; needs an admin key")
	return command
}

// formatOptionalTime returns the empty string for the zero time.
func formatOptionalTime(label string, instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return label + formatTime(instant)
}

func listSnapshots(command *cobra.Command, arguments []string) error {
	return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
		snapshots, err := allocation.ListSnapshots(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, snapshots, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tVERSION\tCREATED\tBY\tEXPIRES\tLOCKED UNTIL")
			for _, s := range snapshots {
				fmt.Fprintf(output, "%s\t%d\t%s\t%s\t%s\t%s\n", escapeText(s.Name), s.Version, formatTime(s.CreatedAt),
					escapeText(cmp.Or(s.AuthorName, s.Author)),
					cmp.Or(formatOptionalTime("", s.ExpiresAt), "-"), cmp.Or(formatOptionalTime("", s.LockedUntil), "-"))
			}
		})
	})
}

func deleteSnapshot(command *cobra.Command, arguments []string) error {
	return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
		defer deferSignals(command)()
		snapshot, err := allocation.DeleteSnapshot(command.Context(), arguments[1])
		if err != nil {
			return err
		}
		return printWriteResult(command, snapshot, func(output io.Writer) {
			fmt.Fprintf(output, "deleted snapshot %s; version %d stays readable for the retention\n", escapeText(snapshot.Name), snapshot.Version)
		})
	})
}

const (
	scheduleFlag      = "snapshot-schedule"
	emptyScheduleName = "none"
)

// scheduleValue is a flag value such as hourly=24,daily=30.
type scheduleValue client.SnapshotSchedule

func (v *scheduleValue) getCounts() map[string]*int {
	return map[string]*int{"hourly": &v.Hourly, "daily": &v.Daily, "weekly": &v.Weekly}
}

func (v *scheduleValue) Set(text string) error {
	if *v = (scheduleValue{}); text == emptyScheduleName {
		return nil
	}
	counts := v.getCounts()
	for item := range strings.SplitSeq(text, ",") {
		period, countText, _ := strings.Cut(strings.TrimSpace(item), "=")
		count, err := strconv.Atoi(countText)
		if err != nil || counts[period] == nil {
			return errors.New("expected a count for each period, such as hourly=24,daily=30,weekly=8, or " + emptyScheduleName)
		}
		*counts[period] = count
		delete(counts, period)
	}
	return nil
}

func (v scheduleValue) String() string {
	var items []string
	for _, period := range []string{"hourly", "daily", "weekly"} {
		if count := *v.getCounts()[period]; count != 0 {
			items = append(items, fmt.Sprintf("%s=%d", period, count))
		}
	}
	return cmp.Or(strings.Join(items, ","), emptyScheduleName)
}

func (*scheduleValue) Type() string { return "schedule" }
