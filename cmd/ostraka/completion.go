package main

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/storedtree"
)

// completionTimeout keeps the shell responsive while the cluster is not.
const completionTimeout = 2 * time.Second

// completeArguments completes each argument with the function at its index.
func completeArguments(functions ...cobra.CompletionFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, partial string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) >= len(functions) {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return functions[len(arguments)](command, arguments, partial)
	}
}

func completeLocal(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	return nil, cobra.ShellCompDirectiveDefault
}

func completeAllocation(command *cobra.Command, _ []string, partial string) ([]string, cobra.ShellCompDirective) {
	return findCompletions(command, partial, ""), cobra.ShellCompDirectiveNoFileComp
}

func completeRemote(command *cobra.Command, _ []string, partial string) ([]string, cobra.ShellCompDirective) {
	completions := findCompletions(command, partial, "/")
	if len(completions) == 1 && !strings.HasSuffix(completions[0], "/") {
		return completions, cobra.ShellCompDirectiveNoFileComp
	}
	return completions, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
}

// findCompletions returns allocation names with allocationSuffix, or after a slash the first page of paths. An error yields none.
func findCompletions(command *cobra.Command, partial, allocationSuffix string) (completions []string) {
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	command.SetContext(ctx)
	name, prefix, hasPath := strings.Cut(partial, "/")
	_ = useClient(command, func(connection *client.Client) error {
		if !hasPath {
			for info, err := range connection.ListAllocations(ctx) {
				if err == nil && strings.HasPrefix(info.Name, name) {
					completions = append(completions, info.Name+allocationSuffix)
				}
			}
			return nil
		}
		page, err := connection.Allocation(name).ListPage(ctx, client.ListOptions{Prefix: prefix, Delimiter: "/", WithoutVersion: true})
		for _, entry := range page.Entries {
			if isShellSafe(entry.Path) && (entry.Path != prefix || !storedtree.IsDirectoryPath(prefix)) {
				completions = append(completions, name+"/"+entry.Path)
			}
		}
		return err
	})
	return completions
}

// isShellSafe excludes names that could run a command if a completion script expanded them, or inserted them unquoted.
func isShellSafe(path string) bool {
	return escapeText(path) == path && !strings.ContainsAny(path, "$`<>|;&\\")
}
