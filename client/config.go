package client

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/engine"
)

// DefaultCacheBytes is the default of Config.CacheBytes.
const DefaultCacheBytes = 64 << 20

// Secret is a string type that fmt and log/slog redact.
type Secret = security.Secret

// Config is the content of a client.toml.
type Config struct {
	// Controllers lists the host:port of each controller.
	Controllers []string `toml:"controllers"`
	AccessKey   string   `toml:"access_key"`
	SecretKey   Secret   `toml:"secret_key"`
	// CertificateAuthority is the cluster's certificate in PEM format.
	CertificateAuthority string `toml:"certificate_authority,multiline"`
	// CacheBytes bounds the cache of small files. Nil selects DefaultCacheBytes, and 0 turns the cache off.
	CacheBytes *int64 `toml:"cache_bytes,omitempty"`
	// Logger defaults to slog.Default().
	Logger *slog.Logger `toml:"-"`
}

// LoadConfig reads and validates a client.toml. An unknown key is an error.
func LoadConfig(path string) (Config, error) {
	if path == "" {
		return Config{}, engine.MakeInvalidError("path of the client configuration is empty, expected that of a client.toml")
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read client configuration: %w", err)
	}
	var config Config
	// Some editors save a byte order mark.
	decoder := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF"))))
	if err := decoder.DisallowUnknownFields().Decode(&config); err != nil {
		return Config{}, fmt.Errorf("read %s: %w", path, describeDecodeError(err, string(content)))
	}
	if _, err := config.newCredentials(); err != nil {
		return Config{}, fmt.Errorf("read %s: %w", path, err)
	}
	return config, nil
}

// commonMistakes explains text that copying or an editor adds, and for which the parser's message is obscure.
var commonMistakes = []struct{ text, advice string }{
	{"\x00", "has null bytes, as UTF-16 does; save the file as UTF-8"},
	{"\r", "ends with a carriage return alone; save the file with LF or CRLF line endings"},
	{"\u00a0", "has a no-break space (U+00A0); replace it with a space"},
	{"```", "is a Markdown code fence; delete it"},
	{"secret_key", `must have the form secret_key = "SECRET", once`}, // The parser's message could quote the value.
}

// describeDecodeError adds positions, but no excerpt of the file, which could show the secret.
func describeDecodeError(err error, content string) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return engine.MakeInvalidError("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, isMalformed := errors.AsType[*toml.DecodeError](err); isMalformed {
		line, column := malformed.Position()
		lines := strings.Split(content, "\n")
		for _, mistake := range commonMistakes {
			if line <= len(lines) && strings.Contains(strings.TrimSuffix(lines[line-1], "\r"), mistake.text) {
				return engine.MakeInvalidError("line %d %s", line, mistake.advice)
			}
		}
		return engine.MakeInvalidError("line %d, column %d: %v", line, column, malformed)
	}
	return engine.MakeInvalidError("%v", err)
}

// newCredentials also validates the other fields.
func (c *Config) newCredentials() (*security.Credentials, error) {
	for _, field := range [][2]string{
		{"access_key", c.AccessKey}, {"secret_key", c.SecretKey.Reveal()}, {"certificate_authority", c.CertificateAuthority},
	} {
		if field[1] == "" {
			return nil, engine.MakeInvalidError("%s is missing", field[0])
		}
	}
	if err := security.ValidateControllerAddresses(c.Controllers); err != nil {
		return nil, engine.MakeInvalidError("%v", err)
	}
	if c.getCacheBytes() < 0 {
		return nil, engine.MakeInvalidError("cache_bytes %d is negative", c.getCacheBytes())
	}
	credentials, err := security.AccessKey{ID: c.AccessKey, Secret: c.SecretKey}.NewCredentials(c.CertificateAuthority)
	if err != nil {
		return nil, engine.MakeInvalidError("%v", err)
	}
	return credentials, nil
}

func (c *Config) getCacheBytes() int64 {
	if c.CacheBytes == nil {
		return DefaultCacheBytes
	}
	return *c.CacheBytes
}
