package main

import (
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
)

// check names one row of the verdict. docs/promises.md says what each covers.
type check string

const (
	checkProofs      check = "proofs"
	checkSaved       check = "saved"
	checkLookups     check = "lookups"
	checkSame        check = "same-sequence"
	checkRoots       check = "roots"
	checkOnce        check = "once"
	checkValid       check = "valid-only"
	checkRefusals    check = "final-refusals"
	checkCurrent     check = "current"
	checkBatches     check = "batch-order"
	checkDispute     check = "undisputed"
	checkAhead       check = "ahead-everywhere"
	checkPairs       check = "pairs"
	checkCausal      check = "real-time"
	checkBounded     check = "bounded-time"
	checkProgress    check = "progress"
	checkReports     check = "reports"
	checkQuorum      check = "no-quorum"
	checkRecovery    check = "recovery"
	checkAudit       check = "audit"
	checkDoor        check = "open-door"
	checkAdvice      check = "advice"
	checkNoAdvice    check = "no-advice"
	checkAnswered    check = "answered"
	checkQuiet       check = "quiet"
	checkStreamOrder check = "stream-order"
	checkClientOrder check = "client-order"
	checkOutcomes    check = "client-outcomes"
	checkOldClients  check = "old-clients"
	checkConsecutive check = "consecutive"
	checkFollows     check = "follows"
	checkNever       check = "never"
	checkOwnOrder    check = "own-order"
	checkEnds        check = "calls-end"
)

// watchChecks need only a client's view, and playChecks control of the operators.
var (
	watchChecks = []check{checkProofs, checkSaved, checkLookups, checkSame, checkRoots, checkOnce, checkValid, checkRefusals, checkCurrent,
		checkBatches, checkDispute, checkAhead, checkPairs, checkCausal, checkBounded, checkProgress, checkReports, checkAdvice}
	playChecks = []check{checkQuorum, checkRecovery, checkAudit, checkDoor, checkNoAdvice, checkAnswered,
		checkQuiet, checkStreamOrder, checkClientOrder, checkOutcomes}
	// These are added to each where the network takes bundles.
	watchBundleChecks = []check{checkConsecutive, checkFollows, checkNever}
	playBundleChecks  = []check{checkOwnOrder, checkEnds}
)

const maxExamples = 5

// verdict counts the cases and breaches of each check. It is safe for concurrent use.
type verdict struct {
	mutex    sync.Mutex
	cases    map[check]int
	breaches map[check]int
	examples map[check][]string
	notes    []string
}

func newVerdict() *verdict {
	return &verdict{cases: map[check]int{}, breaches: map[check]int{}, examples: map[check][]string{}}
}

func (v *verdict) count(c check, cases int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.cases[c] += cases
}

func (v *verdict) breach(c check, format string, details ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.breaches[c]++; v.breaches[c] <= maxExamples {
		v.examples[c] = append(v.examples[c], fmt.Sprintf(format, details...))
	}
}

// require counts a case, and a breach unless it held.
func (v *verdict) require(c check, held bool, format string, details ...any) bool {
	v.count(c, 1)
	if !held {
		v.breach(c, format, details...)
	}
	return held
}

func (v *verdict) note(format string, details ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.notes = append(v.notes, fmt.Sprintf(format, details...))
}

// print reports whether every check held. One that met no case proves nothing, and fails.
func (v *verdict) print(out io.Writer, checks []check) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, note := range v.notes {
		fmt.Fprintln(out, note)
	}
	passed, table := true, tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CHECK\tCASES\tBREACHES\t")
	for _, c := range checks {
		state := "held"
		if v.breaches[c] > 0 {
			state, passed = "BROKEN", false
		} else if v.cases[c] == 0 {
			state, passed = "NOT CHECKED", false
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", c, v.cases[c], v.breaches[c], state)
	}
	_ = table.Flush()
	for _, c := range checks {
		for _, example := range v.examples[c] {
			fmt.Fprintf(out, "%s: %s\n", c, example)
		}
	}
	return passed
}
