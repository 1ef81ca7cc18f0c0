package client

import (
	"log/slog"

	"github.com/picoleta/ostraka/internal/base/security"
)

// LogValue implements slog.LogValuer. Without it, slog's JSON handler would encode SecretKey.
func (c Config) LogValue() slog.Value {
	type configFields Config
	c.SecretKey = security.RedactSecret(c.SecretKey)
	return slog.AnyValue(configFields(c))
}
