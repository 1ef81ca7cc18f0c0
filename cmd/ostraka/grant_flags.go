package main

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// grantFlags has the flags that keys and roles share.
type grantFlags struct {
	readable, writable, removed []string
	addedRoles, removedRoles    []string
	hasHistory, isAdmin         bool
	expiry                      expiryValue
}

// addCommonFlags takes the subject "key" or "role".
func (f *grantFlags) addCommonFlags(command *cobra.Command, subject string) {
	flags := command.Flags()
	flags.StringSliceVar(&f.readable, "read", nil,
		"comma-separated `targets` that the "+subject+" may read: ALLOCATION, a pattern such as 'show-*', or either with /PREFIX/ for S3 only")
	flags.StringSliceVar(&f.writable, "write", nil, "comma-separated `targets` that the "+subject+" may read and write")
	flags.BoolVar(&f.hasHistory, "history", false, "let all grants of the "+subject+" reach the versions from before they were given")
	flags.Var(&f.expiry, "expires", "end the "+subject+" after a duration such as 7d, at a time in RFC 3339 format, or never")
	_ = command.RegisterFlagCompletionFunc("read", completeRemote)
	_ = command.RegisterFlagCompletionFunc("write", completeRemote)
	if subject == "key" {
		flags.StringSliceVar(&f.addedRoles, "role", nil, "comma-separated `roles` whose rights the key gets")
		_ = command.RegisterFlagCompletionFunc("role", completeRole)
	}
}

func (f *grantFlags) addCreationFlags(command *cobra.Command, subject string) {
	f.addCommonFlags(command, subject)
	command.Flags().BoolVar(&f.isAdmin, "admin", false, "permit everything, including the administration of the cluster")
}

func (f *grantFlags) addUpdateFlags(command *cobra.Command, subject string) {
	f.addCommonFlags(command, subject)
	command.Flags().StringSliceVar(&f.removed, "remove", nil, "comma-separated `targets` whose grants are removed, with those below them")
	_ = command.RegisterFlagCompletionFunc("remove", completeRemote)
	names := []string{"read", "write", "remove", "history", "expires"}
	if subject == "key" {
		command.Flags().StringSliceVar(&f.removedRoles, "remove-role", nil, "comma-separated `roles` that the key loses")
		_ = command.RegisterFlagCompletionFunc("remove-role", completeRole)
		names = append(names, "role", "remove-role")
	}
	command.MarkFlagsOneRequired(names...)
}

func (f *grantFlags) makeGrants() map[string]client.Access {
	grants := map[string]client.Access{}
	setAccess := func(targets []string, access client.Access) {
		for _, target := range targets {
			if name, prefix := api.SplitGrantTarget(target); prefix == "" {
				target = name
			}
			grants[target] = access
		}
	}
	setAccess(f.readable, client.AccessRead)
	setAccess(f.writable, client.AccessWrite)
	setAccess(f.removed, client.AccessNone)
	return grants
}

func (f *grantFlags) makeOptions(name string) client.KeyOptions {
	return client.KeyOptions{
		Name: name, Admin: f.isAdmin, History: f.hasHistory, Grants: f.makeGrants(), Roles: f.addedRoles, ExpiresAt: f.expiry.instant,
	}
}

func (f *grantFlags) makeUpdate(command *cobra.Command) client.KeyUpdate {
	update := client.KeyUpdate{Grants: f.makeGrants(), AddedRoles: f.addedRoles, RemovedRoles: f.removedRoles}
	if command.Flags().Changed("history") {
		update.History = &f.hasHistory
	}
	if command.Flags().Changed("expires") {
		update.ExpiresAt = &f.expiry.instant
	}
	return update
}

// expiryValue is the value of --expires. instant is zero for "never".
type expiryValue struct {
	text    string
	instant time.Time
}

func (v *expiryValue) String() string { return v.text }

func (*expiryValue) Type() string { return "time" }

func (v *expiryValue) Set(text string) error {
	instant, err := time.Parse(time.RFC3339, text)
	if lifetime, isDuration := parseDuration(text); isDuration && lifetime > 0 {
		instant = time.Now().Add(lifetime).Truncate(time.Millisecond)
	} else if (err != nil || instant.IsZero()) && text != "never" {
		return errors.New(`expected a positive duration such as 12h or 7d, a time such as 2030-01-31T18:00:00Z, or "never"`)
	}
	*v = expiryValue{text, instant}
	return nil
}

// describeGrants also describes the roles and the expiry.
func describeGrants(key *client.Key) string {
	parts := api.FormatGrants(key)
	if key.History {
		parts = append(parts, "(with history)")
	}
	description := cmp.Or(escapeText(strings.Join(parts, " ")), "none")
	if key.Admin {
		description = "admin"
	}
	switch {
	case key.IsExpired():
		description += " (expired " + formatTime(key.ExpiresAt) + ")"
	case !key.ExpiresAt.IsZero():
		description += " (expires " + formatTime(key.ExpiresAt) + ")"
	}
	return description
}
