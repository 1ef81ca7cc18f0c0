package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/security"
)

func newKeyCommand() *cobra.Command {
	return newParentCommand("key", "Manage access keys",
		newKeyCreateCommand(),
		newKeyGrantCommand(),
		&cobra.Command{Use: "list", Short: "List the access keys and their grants", Args: cobra.NoArgs, RunE: listKeys},
		&cobra.Command{Use: "revoke ACCESS_KEY", Short: "Disable an access key for good", Args: cobra.ExactArgs(1), RunE: revokeKey},
	)
}

// grantFlags lists allocations by the access that a key gets.
type grantFlags struct {
	readable, writable, removed []string
	hasHistory                  bool
}

func (f *grantFlags) addTo(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.readable, "read", nil, "comma-separated `allocations` that the key may read")
	command.Flags().StringSliceVar(&f.writable, "write", nil, "comma-separated `allocations` that the key may read and write")
	command.Flags().BoolVar(&f.hasHistory, "history", false, "let all grants of the key reach the versions from before they were given")
}

func (f *grantFlags) makeGrants() map[string]client.Access {
	grants := map[string]client.Access{}
	for _, name := range f.readable {
		grants[name] = client.AccessRead
	}
	for _, name := range f.writable {
		grants[name] = client.AccessWrite
	}
	for _, name := range f.removed {
		grants[name] = client.AccessNone
	}
	return grants
}

// mayBeApplied lets a command go on with its next change. Controllers that too few nodes answer apply each, and acknowledge none.
func mayBeApplied(err error) bool { return err == nil || errors.Is(err, client.ErrOutcomeUnknown) }

func newKeyGrantCommand() *cobra.Command {
	var grants grantFlags
	command := &cobra.Command{
		Use:     "grant ACCESS_KEY",
		Short:   "Change a key's access to some allocations, and keep its other grants",
		Example: "  ostraka key grant ACCESS_KEY --write sequel --read film --remove library",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useClient(command, func(connection *client.Client) error {
				key, err := connection.UpdateGrants(command.Context(), arguments[0], grants.makeGrants())
				if mayBeApplied(err) && command.Flags().Changed("history") {
					var historyErr error
					key, historyErr = connection.SetHistoryAccess(command.Context(), arguments[0], grants.hasHistory)
					err = cmp.Or(err, historyErr)
				}
				if err != nil {
					return err
				}
				return printResult(command, key, func(output io.Writer) {
					fmt.Fprintf(output, "access key:\t%s\ngrants:\t%s\n", key.ID, describeGrants(key))
				})
			})
		},
	}
	grants.addTo(command)
	command.Flags().StringSliceVar(&grants.removed, "remove", nil, "comma-separated `allocations` that the key may no longer use")
	command.MarkFlagsOneRequired("read", "write", "remove", "history")
	return command
}

func newKeyCreateCommand() *cobra.Command {
	var grants grantFlags
	var outputPath string
	var options client.KeyOptions
	command := &cobra.Command{
		Use:     "create [NAME]",
		Short:   "Create an access key; its secret is shown only once",
		Example: "  ostraka key create alice --write film --read library --output alice.toml",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Name, options.Grants, options.History = strings.Join(arguments, ""), grants.makeGrants(), grants.hasHistory
			return createKey(command, options, outputPath)
		},
	}
	flags := command.Flags()
	grants.addTo(command)
	flags.BoolVar(&options.Admin, "admin", false, "permit everything, including the administration of the cluster")
	flags.StringVar(&outputPath, "output", "", "also write a client configuration for the key to this new `file`")
	return command
}

func createKey(command *cobra.Command, options client.KeyOptions, outputPath string) error {
	// The file could be the only copy of another key's secret.
	if _, err := os.Lstat(outputPath); err == nil {
		return fmt.Errorf("--output %s already exists", outputPath)
	}
	return useClient(command, func(connection *client.Client) error {
		key, err := connection.CreateKey(command.Context(), options)
		if err != nil {
			return err
		}
		err = printResult(command, key, func(output io.Writer) {
			fmt.Fprintf(output, "access key:\t%s\nsecret key:\t%s\ngrants:\t%s\n", key.ID, key.Secret.Reveal(), describeGrants(key))
		})
		if err != nil || outputPath == "" {
			return err
		}
		return saveKeyConfig(command, key, outputPath)
	})
}

// saveKeyConfig writes the present configuration, with key in place of the admin key, to outputPath.
func saveKeyConfig(command *cobra.Command, key *client.Key, outputPath string) error {
	admin, err := loadConfig(command)
	if err != nil {
		return err
	}
	config := security.ClientConfig{
		Controllers: admin.Controllers, CertificateAuthority: admin.CertificateAuthority, AccessKey: key.ID, SecretKey: key.Secret,
	}
	return config.Save(outputPath)
}

func listKeys(command *cobra.Command, _ []string) error {
	return useClient(command, func(connection *client.Client) error {
		return printSequence(command, connection.ListKeys(command.Context()), func(output io.Writer, key client.Key) {
			fmt.Fprintf(output, "%s  %s  %-16s  %s\n", key.ID, formatTime(key.CreatedAt), escapeText(key.Name), describeGrants(&key))
		})
	})
}

func describeGrants(key *client.Key) string {
	if key.Admin {
		return "admin"
	}
	var grants []string
	for _, grant := range key.Grants {
		grants = append(grants, fmt.Sprintf("%s:%s", grant.Name, grant.Access))
	}
	if key.History {
		grants = append(grants, "(with history)")
	}
	return cmp.Or(escapeText(strings.Join(grants, " ")), "none")
}

func revokeKey(command *cobra.Command, arguments []string) error {
	return useClient(command, func(connection *client.Client) error {
		id := arguments[0]
		if err := connection.RevokeKey(command.Context(), id); err != nil {
			return err
		}
		return printResult(command, map[string]string{"access_key": id}, func(output io.Writer) {
			fmt.Fprintf(output, "revoked %s\n", escapeText(id))
		})
	})
}
