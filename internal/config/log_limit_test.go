package config

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAConditionThatLastsDoesNotFloodTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logs strings.Builder
		logger, _ := NewLogger(&logs, "info", "text")
		for door := range logBurst + 1000 {
			logger.With("door", door).Warn("again")
		}
		if lines := strings.Count(logs.String(), "\n"); lines != logBurst {
			t.Errorf("it logged %d lines", lines)
		}
		logs.Reset()
		logger.Warn("news")
		time.Sleep(2 * logEvery)
		logger.Warn("again")
		if text := logs.String(); !strings.Contains(text, "msg=news\n") || !strings.Contains(text, "msg=again skipped_lines=1000\n") {
			t.Errorf("it then logged:\n%s", text)
		}
	})
}
