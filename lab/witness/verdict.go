package main

import (
	"fmt"
	"io"
	"sync"
	"text/tabwriter"
)

// check names one row of the verdict. Each covers a promise of docs/promises.md, given here by its number if it has one.
type check string

const (
	checkProofs      check = "proofs"           // 1: receipts and pages verify
	checkSaved       check = "saved"            // 1
	checkLookups     check = "lookups"          // 1
	checkSame        check = "same-sequence"    // 2
	checkRoots       check = "roots"            // 2 and 5
	checkOnce        check = "once"             // an ID takes at most one position
	checkValid       check = "valid-only"       // a badly signed copy takes none
	checkRefusals    check = "final-refusals"   // what gets a final refusal is invalid, and never ordered
	checkCurrent     check = "current"          // a node that is behind does not answer as if current
	checkBatches     check = "batch-order"      // 3
	checkDispute     check = "undisputed"       // 6
	checkAhead       check = "ahead-everywhere" // 7
	checkPairs       check = "pairs"            // 3, 6 and 7
	checkCausal      check = "real-time"        // what is sent after a position is final comes after it
	checkBounded     check = "bounded-time"     // 4
	checkListedLate  check = "listed-late"      // 4, for format 1 that is listed after an expiry below the crossover
	checkProgress    check = "progress"         // 4
	checkReports     check = "reports"          // the order can be recomputed from the reports
	checkQuorum      check = "no-quorum"        // 5
	checkRecovery    check = "recovery"         // crashes and cuts mend unaided
	checkAudit       check = "audit"            // the product's audit recomputes the order
	checkDoor        check = "open-door"        // a light load is admitted 3 s after a recovery
	checkAdvice      check = "advice"           // advice follows the wire format
	checkNoAdvice    check = "no-advice"        // a light load is not told to hold back
	checkAnswered    check = "answered"         // what an honest operator reads is ordered or refused
	checkQuiet       check = "quiet"            // Heads follow the wire format
	checkStreamOrder check = "stream-order"     // one connection's format 1 transactions keep their order
	checkClientOrder check = "client-order"     // so do the Go client's
	checkOutcomes    check = "client-outcomes"  // the Go client ends each of those once, and truly
	checkOldClients  check = "old-clients"      // the last release's commands and follower work after an upgrade
	checkConsecutive check = "consecutive"      // a bundle's calls take consecutive positions, or none
	checkFollows     check = "follows"          // no bundle precedes one that it follows
	checkNever       check = "never"            // an ID with a proof of never gets no position
	checkNeverTime   check = "never-in-time"    // an ID that is not ordered has that proof 3 s after its expiry
	checkOwnOrder    check = "own-order"        // a Stream's calls keep their order
	checkEnds        check = "calls-end"        // a Stream's call ends once, and truly
)

// watchChecks need only a client's view, and playChecks control of the operators.
var (
	watchChecks = []check{checkProofs, checkSaved, checkLookups, checkSame, checkRoots, checkOnce, checkValid, checkRefusals, checkCurrent,
		checkBatches, checkDispute, checkAhead, checkPairs, checkCausal, checkBounded, checkProgress, checkReports, checkAdvice}
	playChecks = []check{checkQuorum, checkRecovery, checkAudit, checkDoor, checkNoAdvice, checkAnswered, checkListedLate,
		checkQuiet, checkStreamOrder, checkClientOrder, checkOutcomes}
	// These are added to each where the network takes bundles.
	watchBundleChecks = []check{checkConsecutive, checkFollows, checkNever, checkNeverTime}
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
