package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
)

func newRoleCommand() *cobra.Command {
	return newParentCommand("role", "Manage roles, which give many keys the same rights",
		newRoleCreateCommand(),
		newRoleGrantCommand(),
		&cobra.Command{Use: "list", Short: "List the roles and their grants", Args: cobra.NoArgs, RunE: listRoles},
		&cobra.Command{
			Use: "delete ROLE", Short: "Delete a role, and take its rights from all who have it", Args: cobra.ExactArgs(1),
			ValidArgsFunction: completeArguments(completeRole), RunE: deleteRole,
		},
	)
}

func newRoleCreateCommand() *cobra.Command {
	var grants grantFlags
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a role",
		Example: "  ostraka role create editors --write 'show-*' --read library",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return changeRole(command, func(connection *client.Client) (*client.Role, error) {
				return connection.CreateRole(command.Context(), grants.makeOptions(arguments[0]))
			})
		},
	}
	grants.addCreationFlags(command, "role")
	return command
}

func newRoleGrantCommand() *cobra.Command {
	var grants grantFlags
	command := &cobra.Command{
		Use:               "grant ROLE",
		Short:             "Change a role's grants or expiry, and keep the rest",
		Example:           "  ostraka role grant editors --write sequel --remove film",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeRole),
		RunE: func(command *cobra.Command, arguments []string) error {
			return changeRole(command, func(connection *client.Client) (*client.Role, error) {
				return connection.UpdateRole(command.Context(), arguments[0], grants.makeUpdate(command))
			})
		},
	}
	grants.addUpdateFlags(command, "role")
	return command
}

// changeRole prints the role that change returns.
func changeRole(command *cobra.Command, change func(*client.Client) (*client.Role, error)) error {
	return useClient(command, func(connection *client.Client) error {
		role, err := change(connection)
		if err != nil {
			return err
		}
		return printResult(command, role, func(output io.Writer) {
			fmt.Fprintf(output, "role:\t%s\ngrants:\t%s\n", escapeText(role.Name), describeRole(role))
		})
	})
}

func describeRole(role *client.Role) string {
	return describeGrants(&client.Key{
		Admin: role.Admin, History: role.History, Grants: role.Grants, PrefixGrants: role.PrefixGrants,
		PatternGrants: role.PatternGrants, ExpiresAt: role.ExpiresAt,
	})
}

func listRoles(command *cobra.Command, _ []string) error {
	return useClient(command, func(connection *client.Client) error {
		return printSequence(command, connection.ListRoles(command.Context()), func(output io.Writer, role client.Role) {
			fmt.Fprintf(output, "%s  %s  %-16s  %s\n", role.ID, formatTime(role.CreatedAt), escapeText(role.Name), describeRole(&role))
		})
	})
}

func deleteRole(command *cobra.Command, arguments []string) error {
	return useClient(command, func(connection *client.Client) error {
		if err := connection.DeleteRole(command.Context(), arguments[0]); err != nil {
			return err
		}
		return printResult(command, map[string]string{"role": arguments[0]}, func(output io.Writer) {
			fmt.Fprintf(output, "deleted role %s\n", escapeText(arguments[0]))
		})
	})
}

func completeRole(command *cobra.Command, _ []string, partial string) ([]string, cobra.ShellCompDirective) {
	return completeNames(command, partial, (*client.Client).ListRoles, func(role client.Role) []string { return []string{role.Name} })
}

func completeKey(command *cobra.Command, _ []string, partial string) ([]string, cobra.ShellCompDirective) {
	return completeNames(command, partial, (*client.Client).ListKeys, func(key client.Key) []string { return []string{key.Name, key.ID} })
}

// completeNames yields no completion after an error.
func completeNames[Item any](command *cobra.Command, partial string,
	listItems func(*client.Client, context.Context) iter.Seq2[Item, error], listNames func(Item) []string,
) (completions []string, _ cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	command.SetContext(ctx)
	_ = useClient(command, func(connection *client.Client) error {
		for item := range listItems(connection, ctx) {
			for _, name := range listNames(item) {
				if name != "" && strings.HasPrefix(name, partial) && isShellSafe(name) {
					completions = append(completions, name)
				}
			}
		}
		return nil
	})
	return completions, cobra.ShellCompDirectiveNoFileComp
}
