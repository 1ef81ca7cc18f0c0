package bench

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/client"
)

const maxExampleCount = 10

// Failures counts the wrong answers and the errors of a whole run.
type Failures struct {
	WrongAnswerCount    int64            `json:"wrong_answer_count"`
	WrongAnswersByKind  map[string]int64 `json:"wrong_answers_by_kind,omitempty"`
	WrongAnswerExamples []string         `json:"wrong_answer_examples,omitempty"`
	ErrorCount          int64            `json:"error_count"`
	ErrorExamples       []string         `json:"error_examples,omitempty"`
}

type outcomeClass int

const (
	outcomeSuccess outcomeClass = iota
	// outcomeConflict is a legal conflict between overlapping writes.
	outcomeConflict
	outcomeWrong
	// outcomeError is an operation that got no answer.
	outcomeError
)

// countFailure classifies err, and counts it if it is a failure.
func (f *Failures) countFailure(err error) outcomeClass {
	wrong, isViolation := errors.AsType[*violation](err)
	switch {
	case err == nil:
		return outcomeSuccess
	case isViolation:
		f.WrongAnswerCount++
		addCounts(&f.WrongAnswersByKind, map[string]int64{string(wrong.kind): 1})
		f.WrongAnswerExamples = appendExamples(f.WrongAnswerExamples, err.Error())
		return outcomeWrong
	case errors.Is(err, client.ErrConflict):
		return outcomeConflict
	}
	f.ErrorCount++
	f.ErrorExamples = appendExamples(f.ErrorExamples, err.Error())
	return outcomeError
}

func (f *Failures) mergeFailures(other *Failures) {
	f.WrongAnswerCount += other.WrongAnswerCount
	addCounts(&f.WrongAnswersByKind, other.WrongAnswersByKind)
	f.WrongAnswerExamples = appendExamples(f.WrongAnswerExamples, other.WrongAnswerExamples...)
	f.ErrorCount += other.ErrorCount
	f.ErrorExamples = appendExamples(f.ErrorExamples, other.ErrorExamples...)
}

func (f *Failures) writeFailures(output io.Writer) {
	fmt.Fprintf(output, "\nIn all phases: %d wrong answers, %d errors.\n", f.WrongAnswerCount, f.ErrorCount)
	for _, kind := range slices.Sorted(maps.Keys(f.WrongAnswersByKind)) {
		fmt.Fprintf(output, "  %s: %d\n", kind, f.WrongAnswersByKind[kind])
	}
	for _, example := range slices.Concat(f.WrongAnswerExamples, f.ErrorExamples) {
		fmt.Fprintf(output, "  %q\n", example)
	}
}

// CheckAnswers returns an error if any answer was wrong.
func (f *Failures) CheckAnswers() error {
	if f.WrongAnswerCount > 0 {
		return fmt.Errorf("%d answers were wrong", f.WrongAnswerCount)
	}
	return nil
}

func appendExamples(examples []string, added ...string) []string {
	return append(examples, added[:min(len(added), maxExampleCount-len(examples))]...)
}

// addCounts adds each value of added to sums, which may be nil.
func addCounts[Count ~int64](sums *map[string]Count, added map[string]Count) {
	for name, count := range added {
		if *sums == nil {
			*sums = map[string]Count{}
		}
		(*sums)[name] += count
	}
}
