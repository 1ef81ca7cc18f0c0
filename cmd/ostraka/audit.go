package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/internal/audit"
)

// addAuditLogFlag returns a function that keeps the flag's log open while serve runs.
func addAuditLogFlag(command *cobra.Command) func(server string, logger *slog.Logger, serve func(*audit.Log) error) error {
	path := command.Flags().String("audit-log", "", "`file` that gets a JSON object for each read, write, refusal and admin action")
	return func(server string, logger *slog.Logger, serve func(*audit.Log) error) error {
		log, err := audit.Open(*path, server, logger)
		if err != nil {
			return err
		}
		return errors.Join(serve(log), log.Close())
	}
}

var auditFlagValues = map[string][]string{
	"action": {
		string(audit.ActionRead), string(audit.ActionInspect), string(audit.ActionWrite), string(audit.ActionAdmin),
		string(audit.ActionConnect), string(audit.ActionLog),
	},
	"result": {audit.ResultOK, audit.ResultAccepted, audit.ResultDenied, audit.ResultFailed, audit.ResultUnknown},
}

func newAuditCommand() *cobra.Command {
	var filter audit.Filter
	var remote string
	var since, until timeValue
	command := &cobra.Command{
		Use: "audit FILE...", Short: "Search the servers' audit logs",
		Long: `Search the files that the servers wrote with --audit-log, which may be compressed with gzip. It needs no cluster.
Give it the logs of all servers. It prints a request once, although several nodes record it.`,
		Example: "  ostraka audit --path film/cut.mov --action read logs/*\n  ostraka audit --identity vendor --result denied --since 7d logs/*",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&remote, "path", "", "only this file, directory or allocation, as `ALLOCATION[/PATH]`")
	flags.StringVar(&filter.Identity, "identity", "", "only the access `key` with this ID or name")
	flags.StringVar((*string)(&filter.Action), "action", "", "only this `action`: "+strings.Join(auditFlagValues["action"], ", "))
	flags.StringVar(&filter.Result, "result", "", "only this `result`: "+strings.Join(auditFlagValues["result"], ", "))
	flags.Var(&since, "since", "only from this time, such as "+timeExamples)
	flags.Var(&until, "until", "only up to this time")
	for name, values := range auditFlagValues {
		_ = command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp))
	}
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		for name, values := range auditFlagValues {
			if flag := flags.Lookup(name); flag.Changed && !slices.Contains(values, flag.Value.String()) {
				return newUsageError("--%s is %q, expected one of %s", name, flag.Value, strings.Join(values, ", "))
			}
		}
		if flags.Changed("path") {
			if filter.Allocation, filter.Path, err = parseRemote(remote); err != nil {
				return err
			}
		}
		filter.Since, filter.Until = resolveByLocalClock(since), resolveByLocalClock(until)
		return printAuditRecords(command, paths, filter)
	}
	return command
}

func resolveByLocalClock(value timeValue) time.Time {
	if value.age == nil {
		return value.instant
	}
	return time.Now().Add(-*value.age)
}

func printAuditRecords(command *cobra.Command, paths []string, filter audit.Filter) error {
	result, err := audit.Search(paths, filter)
	if err != nil {
		return err
	}
	for _, warning := range result.Warnings {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", escapeText(warning))
	}
	return printSequence(command, func(yield func(audit.Record, error) bool) {
		for _, record := range result.Records {
			if !yield(record, nil) {
				return
			}
		}
	}, writeAuditRecord)
}

func writeAuditRecord(output io.Writer, record audit.Record) {
	identity := cmp.Or(record.Identity, "-")
	if record.IdentityName != "" {
		identity = fmt.Sprintf("%s (%s)", record.IdentityName, record.Identity)
	} else if record.ClaimedIdentity != "" {
		identity = record.ClaimedIdentity + " (unproven)"
	}
	allocation := cmp.Or(record.Allocation, record.AllocationID)
	subject := allocation
	if record.Path != "" {
		subject += "/" + record.Path
	}
	if record.Source != "" {
		subject += " from " + allocation + "/" + record.Source
	}
	if len(record.Parameters) > 0 {
		subject = strings.TrimSpace(subject + " " + strings.TrimPrefix(fmt.Sprint(record.Parameters), "map"))
	}
	fmt.Fprintln(output, escapeText(strings.Join([]string{
		formatTime(record.Time), identity, cmp.Or(record.Address, record.Server), fmt.Sprintf("%s (%s)", record.Action, record.Call),
		strings.TrimSuffix(record.Result+": "+record.Reason, ": "), subject,
	}, "  ")))
}
