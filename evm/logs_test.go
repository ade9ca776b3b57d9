package main

import (
	"log/slog"
	"testing"
)

func TestTheProgramsOwnLogIsShown(t *testing.T) {
	if setLogs(); !slog.Default().Enabled(t.Context(), slog.LevelInfo) {
		t.Error("it has go-ethereum's level")
	}
}
