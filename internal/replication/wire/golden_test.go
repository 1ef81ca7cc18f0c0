package wire_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden bytes of wire.MaxVersion, which must not be released yet")

// localFields are the suffixes of the paths of the fields that no message encodes.
var localFields = []string{
	"Accept.Rights.Author", "Accept.Rights.MayLackHistory", "Read.AnswerEncoding",
	"Accept.Rights.IsUser", "Accept.Rights.OldestVersion", "AcceptReply.NeedsMember", "Query.OldestVersion", "FetchHistory.OldestVersion",
	"Histories[].OldestVersion", "FetchFragmentsReply.Payload", "Fragments[].Payload", "Ranges[].IsCommitted", "Batch.IsTimeVerified",
}

// isInVersion is false below version 5 for the reserved numbers of docs/formats.md.
func isInVersion(number uint8, version wire.Version) bool {
	const firstReservedNumber = 70
	return number < firstReservedNumber || version >= 5
}

func listKinds(version wire.Version) []wire.Kind {
	return slices.DeleteFunc(wire.ListKinds(), func(kind wire.Kind) bool { return !isInVersion(uint8(kind), version) })
}

// listSamples returns one for each type of request and reply, and one for the content of ReadReply.Answer.
func listSamples(version wire.Version) (samples []*sample) {
	var messages []codec.Value
	for _, kind := range listKinds(version) {
		messages = append(messages, wire.GetMessage(kind).NewRequest(), wire.GetMessage(kind).NewReply())
	}
	isListed := map[reflect.Type]bool{}
	for _, message := range append(messages, new(history.Answer)) {
		if !isListed[reflect.TypeOf(message)] {
			isListed[reflect.TypeOf(message)] = true
			samples = append(samples, newSample(message))
		}
	}
	return samples
}

func describeEncodings(version wire.Version) string {
	var text strings.Builder
	for _, kind := range listKinds(version) {
		message := wire.GetMessage(kind)
		fmt.Fprintf(&text, "kind %d %s: %T, %T, access %d\n", kind, message.Name, message.NewRequest(), message.NewReply(), message.Access)
	}
	for status := range wire.Status(math.MaxUint8) {
		if !strings.HasPrefix(status.String(), "status ") && isInVersion(uint8(status), version) {
			fmt.Fprintf(&text, "status %d: %s\n", status, status)
		}
	}
	for _, err := range []error{
		wire.ErrVersionBehind, wire.ErrContended, wire.ErrOutcomeUnknown, wire.ErrUnconfirmed,
		wire.ErrPermission, wire.ErrNoSpace, wire.ErrOverloaded, wire.ErrUnavailable,
	} {
		encoded := codec.AppendVersion(nil, &wire.WriteReply{Attempt: wire.Attempt{Err: err}}, version)
		fmt.Fprintf(&text, "error %q: %x\n", err, encoded[:len(encoded)-len(err.Error())-1])
	}
	for _, s := range listSamples(version) {
		fmt.Fprintf(&text, "\n%T %x\n", s.message, s.encode(version))
		for _, field := range s.fields {
			if description := s.describeField(field, version); description != "" {
				fmt.Fprintf(&text, "  %s %s\n", field.path, description)
			}
		}
	}
	return text.String()
}

// A line for each field has its offset, so an exchange shows even between fields with equal values, such as two booleans.
func TestGoldenBytes(t *testing.T) {
	for version := wire.MinVersion; version <= wire.MaxVersion; version++ {
		path, actual := fmt.Sprintf("testdata/version-%d.txt", version), describeEncodings(version)
		if *shouldUpdate && version == wire.MaxVersion {
			require.NoError(t, os.WriteFile(path, []byte(actual), 0o600))
		}
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		if string(expected) != actual {
			line := findFirstDifference(strings.Split(actual, "\n"), strings.Split(string(expected), "\n"))
			t.Errorf("%s differs from this line on: %s\nSee \"Changing a message\" in docs/formats.md.", path, line)
		}
	}
}

func findFirstDifference(actual, expected []string) string {
	for index, line := range actual {
		if index >= len(expected) || line != expected[index] {
			return line
		}
	}
	return "the end"
}

func TestEveryFieldIsEncodedOrLocal(t *testing.T) {
	for _, s := range listSamples(wire.MaxVersion) {
		for _, field := range s.fields {
			isLocal := slices.ContainsFunc(localFields, func(suffix string) bool { return strings.HasSuffix(field.path, suffix) })
			assert.Equal(t, isLocal, s.describeField(field, wire.MaxVersion) == "", "%s must be either encoded or in localFields", field.path)
		}
	}
}

func TestSamplesDecode(t *testing.T) {
	for version := wire.MinVersion; version <= wire.MaxVersion; version++ {
		for _, s := range listSamples(version) {
			decoded := reflect.New(reflect.TypeOf(s.message).Elem()).Interface().(codec.Value)
			require.NoError(t, codec.DecodeVersion(s.encode(version), decoded, version), "%T", decoded)
			require.Equal(t, s.encode(version), codec.AppendVersion(nil, decoded, version), "%T", decoded)
		}
	}
}
