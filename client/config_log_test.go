package client_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestJSONLogRedactsSecrets(t *testing.T) {
	config, key := client.Config{AccessKey: "public-id", SecretKey: "private-text"}, client.Key{ID: "public-id", Secret: "private-text"}
	for _, value := range []any{config, &config, key, &key} {
		var output strings.Builder
		slog.New(slog.NewJSONHandler(&output, nil)).Info("connecting", "value", value)
		require.Contains(t, output.String(), "public-id")
		require.NotContains(t, output.String(), "private-text")
	}
}
