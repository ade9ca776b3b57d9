package main

import "testing"

func TestAFolderKeepsItsOwnSecret(t *testing.T) {
	dir := t.TempDir()
	if first := must(loadSecret(dir)); first != must(loadSecret(dir)) || first == must(loadSecret(t.TempDir())) {
		t.Error("a restart changes the secret, or two folders share one")
	}
}
