package protocol

import (
	"os"
	"strings"
	"testing"
)

func TestEverythingShippedHasOneVersion(t *testing.T) {
	for file, want := range map[string]string{
		"sdk/typescript/package.json": `"version": "` + ReleaseVersion + `"`,
		"sdk/python/pyproject.toml":   `version = "` + ReleaseVersion + `"`,
		"sdk/rust/Cargo.toml":         `version = "` + ReleaseVersion + `"`,
		"deploy/compose.yaml":         "image: tidewater:" + ReleaseVersion + "\n",
	} {
		if text, err := os.ReadFile("../" + file); !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q (%v)", file, want, err)
		}
	}
}
