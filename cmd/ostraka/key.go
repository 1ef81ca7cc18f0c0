package main

import (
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
		&cobra.Command{
			Use: "revoke KEY", Short: "Permanently disable the key with this name or ID", Args: cobra.ExactArgs(1),
			ValidArgsFunction: completeArguments(completeKey), RunE: revokeKey,
		},
	)
}

func newKeyGrantCommand() *cobra.Command {
	var grants grantFlags
	command := &cobra.Command{
		Use:               "grant KEY",
		ValidArgsFunction: completeArguments(completeKey),
		Short:             "Change the grants, roles or expiry of the key with this name or ID, and keep the rest",
		Example:           "  ostraka key grant alice --write sequel --read film --remove library",
		Args:              cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return useClient(command, func(connection *client.Client) error {
				key, err := connection.UpdateKey(command.Context(), arguments[0], grants.makeUpdate(command))
				if err != nil {
					return err
				}
				return printResult(command, key, func(output io.Writer) {
					fmt.Fprintf(output, "access key:\t%s\ngrants:\t%s\n", key.ID, describeGrants(key))
				})
			})
		},
	}
	grants.addUpdateFlags(command, "key")
	return command
}

func newKeyCreateCommand() *cobra.Command {
	var grants grantFlags
	var outputPath string
	command := &cobra.Command{
		Use:     "create [NAME]",
		Short:   "Create an access key; its secret is shown only once",
		Example: "  ostraka key create alice --write film --read library --output alice.toml",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return createKey(command, grants.makeOptions(strings.Join(arguments, "")), outputPath)
		},
	}
	grants.addCreationFlags(command, "key")
	command.Flags().StringVar(&outputPath, "output", "", "also write a client configuration for the key to this new `file`")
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

func revokeKey(command *cobra.Command, arguments []string) error {
	return useClient(command, func(connection *client.Client) error {
		id, err := connection.ResolveKeyID(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if err := connection.RevokeKey(command.Context(), id); err != nil {
			return err
		}
		return printResult(command, map[string]string{"access_key": id}, func(output io.Writer) {
			fmt.Fprintf(output, "revoked %s\n", escapeText(id))
		})
	})
}
