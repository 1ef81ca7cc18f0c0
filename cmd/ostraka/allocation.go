package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

// The values of --conflict-mode.
const (
	conflictModeStrict         = "strict"
	conflictModeLastWriterWins = "last-writer-wins"
)

func newAllocationCommand() *cobra.Command {
	return newParentCommand("allocation", "Manage allocations (S3 buckets)",
		&cobra.Command{Use: "create NAME", Short: "Create an allocation", Args: cobra.ExactArgs(1), RunE: createAllocation},
		newAllocationListCommand(),
		&cobra.Command{
			Use: "inspect NAME", Short: "Ask each member for its version and history hash", Args: cobra.ExactArgs(1),
			ValidArgsFunction: completeAllocation, RunE: inspectAllocation,
		},
		newAllocationDeleteCommand(),
		newAllocationSetCommand(),
		newAllocationAdoptCommand(),
	)
}

func createAllocation(command *cobra.Command, arguments []string) error {
	return useClient(command, func(connection *client.Client) error {
		info, err := connection.CreateAllocation(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return printWriteResult(command, info, func(output io.Writer) { fmt.Fprintf(output, "created allocation %s\n", escapeText(info.Name)) })
	})
}

func listAllocations(command *cobra.Command, _ []string) error {
	return useClient(command, func(connection *client.Client) error {
		return printSequence(command, connection.ListAllocations(command.Context()), func(output io.Writer, info client.AllocationInfo) {
			fmt.Fprintf(output, "%s  %s\n", formatTime(info.CreatedAt), escapeText(info.Name))
		})
	})
}

func inspectAllocation(command *cobra.Command, arguments []string) error {
	return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
		inspection, err := allocation.Inspect(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, inspection, func(output io.Writer) {
			writeMembers(output, inspection.Members)
			for _, data := range inspection.DataGroups {
				fmt.Fprintf(output, "\ncontent in group %d:\n", data.Group)
				writeMembers(output, data.Members)
			}
		})
	})
}

func writeMembers(output io.Writer, members []client.MemberReport) {
	fmt.Fprintln(output, "SLOT\tNODE\tSTATE\tVERSION\tHISTORY HASH\tTENTATIVE BATCHES\tMISSING FRAGMENTS")
	for slot, member := range members {
		fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%s\t%d\t%d\n", slot, escapeText(member.Node), member.State,
			member.Version, abbreviateHash(member.HistoryHash), member.TentativeBatches, member.MissingFragments)
	}
}

func newAllocationDeleteCommand() *cobra.Command {
	var options client.DeleteAllocationOptions
	command := &cobra.Command{
		Use:               "delete NAME",
		ValidArgsFunction: completeAllocation,
		Short:             "Delete an allocation and its history",
		Args:              cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useClient(command, func(connection *client.Client) error {
				name := arguments[0]
				options.OnlyIfNoHistory = !options.Force
				if err := connection.DeleteAllocation(command.Context(), name, options); err != nil {
					return err
				}
				return printWriteResult(command, map[string]string{"name": name}, func(output io.Writer) {
					fmt.Fprintf(output, "deleted allocation %s\n", escapeText(name))
				})
			})
		},
	}
	command.Flags().BoolVar(&options.Force, forceFlag, false, "delete the allocation even if it has files or earlier versions of files")
	return command
}

func newAllocationSetCommand() *cobra.Command {
	var conflictMode string
	var quota, totalQuota int64
	var retention time.Duration
	var schedule client.SnapshotSchedule
	var placement client.Placement
	var isForced, isReadOnly bool
	command := &cobra.Command{
		Use:               "set NAME",
		ValidArgsFunction: completeAllocation,
		Short:             "Change the settings of an allocation",
		Args:              cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var update client.SettingsUpdate
			if command.Flags().Changed("conflict-mode") {
				if conflictMode != conflictModeStrict && conflictMode != conflictModeLastWriterWins {
					return newUsageError("--conflict-mode %q is neither %s nor %s", conflictMode, conflictModeStrict, conflictModeLastWriterWins)
				}
				update.LastWriterWins = new(conflictMode == conflictModeLastWriterWins)
			}
			update.QuotaBytes = selectIfChanged(command, "quota", &quota)
			update.TotalQuotaBytes = selectIfChanged(command, "total-quota", &totalQuota)
			update.Placement = selectIfChanged(command, "placement", &placement)
			update.ReadOnly = selectIfChanged(command, "read-only", &isReadOnly)
			update.SnapshotSchedule = selectIfChanged(command, scheduleFlag, &schedule)
			if command.Flags().Changed("retention") {
				if retention == 0 && !isForced {
					return newUsageError("--retention 0 destroys all earlier versions at once, and needs --force; --retention forever keeps them")
				}
				update.Retention = &retention
			}
			return useAllocation(command, arguments[0], func(allocation *client.Allocation) error {
				if update.Retention != nil && !isForced {
					if err := checkRetentionUnit(command.Context(), allocation, retention); err != nil {
						return err
					}
				}
				if err := allocation.UpdateSettings(command.Context(), update); err != nil {
					return err
				}
				reportUnprintedResult(command, printAllocationSummary(command, allocation))
				return nil
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&conflictMode, "conflict-mode", "",
		"`mode` for overlapping writes to one path: strict (one gets a conflict error) or last-writer-wins")
	flags.Var((*byteSize)(&quota), "quota", "limit on the total size of the files; 0 for none")
	flags.Var((*byteSize)(&totalQuota), "total-quota", "limit on the stored bytes, with earlier versions and snapshots; 0 for none")
	flags.Var((*retentionValue)(&retention), "retention", "how long earlier versions are kept, such as 12h, 30d or forever")
	flags.Lookup("retention").DefValue = "" // An omitted flag leaves the retention as it is.
	flags.BoolVar(&isReadOnly, "read-only", false, "refuse all changes of files; --read-only=false permits them again")
	flags.Var((*scheduleValue)(&schedule), scheduleFlag, "snapshots to create and keep, such as hourly=24,daily=30,weekly=8, or none")
	flags.Lookup(scheduleFlag).DefValue = ""
	flags.TextVar(&placement, "placement", placement,
		"`mode` for large files: single (on the allocation's 10 nodes), spread (on other groups), or auto (the default: spread once large)")
	flags.Lookup("placement").DefValue = ""
	flags.BoolVar(&isForced, forceFlag, false, "permit --retention 0, and a number of minutes that destroys earlier versions")
	command.MarkFlagsOneRequired("conflict-mode", "quota", "total-quota", "retention", "read-only", scheduleFlag, "placement")
	return command
}

// selectIfChanged returns value if the flag with that name was passed, and otherwise nil.
func selectIfChanged[T any](command *cobra.Command, name string, value *T) *T {
	if !command.Flags().Changed(name) {
		return nil
	}
	return value
}

func printAllocationSummary(command *cobra.Command, allocation *client.Allocation) error {
	summary, err := allocation.GetSummary(command.Context())
	if err != nil {
		return err
	}
	conflictMode, quota := conflictModeStrict, "none"
	if summary.Settings.LastWriterWins {
		conflictMode = conflictModeLastWriterWins
	}
	if summary.Settings.QuotaBytes > 0 {
		quota = (*byteSize)(&summary.Settings.QuotaBytes).String()
	}
	return printResult(command, summary, func(output io.Writer) {
		fmt.Fprintf(output,
			"allocation:\t%s\nversion:\t%d\noldest version:\t%d\nfiles:\t%d\nbytes:\t%d\nconflict mode:\t%s\nquota:\t%s\nretention:\t%v\n",
			escapeText(allocation.GetName()), summary.Version, summary.OldestVersion, summary.FileCount, summary.ByteCount, conflictMode, quota,
			retentionValue(summary.Settings.Retention))
		if summary.StoredByteCount >= 0 {
			fmt.Fprintf(output, "retained bytes:\t%d (earlier versions)\nstored bytes:\t%d (all versions, with shared content counted once)\n",
				summary.RetainedByteCount, summary.StoredByteCount)
		}
		if totalQuota := byteSize(summary.Settings.TotalQuotaBytes); totalQuota > 0 {
			fmt.Fprintf(output, "total quota:\t%s (limits the stored bytes)\n", totalQuota.String())
		}
		if placement := summary.Settings.Placement; placement != 0 || summary.SpreadByteCount > 0 {
			fmt.Fprintf(output, "placement:\t%v (%d stored bytes are in other groups)\n", placement, summary.SpreadByteCount)
		}
		if summary.Settings.ReadOnly {
			fmt.Fprintln(output, "read-only:\tyes")
		}
		if schedule := summary.Settings.SnapshotSchedule; schedule != (client.SnapshotSchedule{}) {
			fmt.Fprintf(output, "snapshot schedule:\t%v\n", scheduleValue(schedule))
		}
		if summary.UploadByteCount > 0 {
			fmt.Fprintf(output, "upload bytes:\t%d (incomplete multipart uploads, which count towards the quota)\n", summary.UploadByteCount)
		}
	})
}
