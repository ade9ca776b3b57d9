// Package knownbug marks the tests of bugs that are still open. docs/known-issues.md lists them.
//
// Such a test runs like any other, and fails if its set-up does. It gives what it
// saw to this package: an error that describes the bug, or nil if the product behaved.
package knownbug

import "testing"

// Always is for a bug that shows in every run. It fails the test once the bug is gone.
func Always(t testing.TB, seen error) {
	t.Helper()
	if seen == nil {
		t.Error("the known bug is gone: make this an ordinary test, and take the bug out of docs/known-issues.md")
		return
	}
	Sometimes(t, seen)
}

// Sometimes is for a bug that shows only in some runs. It reports, and never fails the test.
func Sometimes(t testing.TB, seen error) {
	t.Helper()
	if seen == nil {
		t.Log("the known bug did not show in this run")
		return
	}
	t.Logf("known bug, expected to fail: %v", seen)
}
