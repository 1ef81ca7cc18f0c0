package history

import "errors"

// errKeyAbsent is the panic value, wrapped, for an absent key that the state implies. No caller could compute a correct result.
var errKeyAbsent = errors.New("history: a replicated key is absent")

// TryEvaluation calls evaluate, and reports false if Machine.Apply or AnswerQuery has ended it because the replica lacks a key.
func TryEvaluation(evaluate func()) (isComplete bool) {
	defer func() {
		if isComplete {
			return
		}
		cause := recover()
		if err, _ := cause.(error); cause != nil && !errors.Is(err, errKeyAbsent) {
			panic(cause)
		}
	}()
	evaluate()
	return true
}
