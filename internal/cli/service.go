package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"tidewater/internal/config"
	"tidewater/internal/store/bucket"
	"tidewater/internal/tune"
)

const settingsHelp = "Each flag is also a key of the config file, with _ for -. A flag beats the environment, which beats the file.\n\n"

// probeTime bounds the check of a bucket.
const probeTime = 30 * time.Second

// service is what the commands that run a node share.
type service struct {
	daemon
	Check         bool `help:"Check the settings, print those in effect, and exit. It tries any bucket with one small object."`
	StopWithStdin bool `hidden:"" help:"Stop when standard input closes, as it does when the parent process dies."`
}

// configFile returns the file that was named, or else the usual one if it is there.
func configFile(named, usual string) string {
	if _, err := os.Stat(usual); named == "" && err == nil {
		return usual
	}
	return named
}

// setup is a node's resolved settings.
type setup struct {
	settings    func() ([]byte, error)
	logger      *slog.Logger
	clientURL   string // empty if it is not known
	certificate *config.Certificate
	bucket      bucket.Place // nil if there is none
	// warnings are specific to this kind of node. Empty strings are skipped.
	warnings []string
}

func (s setup) check(ctx context.Context, out *console) error {
	expiry, err := s.certificate.Check(s.clientURL)
	if err != nil {
		return err
	}
	out.warn(append(s.warnings, expiry, config.Exposure(s.clientURL))...)
	if s.bucket != nil {
		ctx, cancel := context.WithTimeout(ctx, probeTime)
		defer cancel()
		if err := bucket.Probe(ctx, s.bucket); err != nil {
			return fmt.Errorf("bucket: %w", err)
		}
	}
	text, err := s.settings()
	if err == nil {
		_, err = out.out.Write(text)
	}
	return err
}

// run checks the setup if --check is given, and otherwise calls serve. An
// expired certificate or a failing bucket fails the check but does not prevent
// a start, because an operator can vote without either.
func (s service) run(ctx context.Context, out *console, setup setup, serve func(context.Context) error) error {
	for _, name := range out.unread {
		setup.warnings = append(setup.warnings, name+" is set, but is not a setting of this command")
	}
	if s.Check {
		return setup.check(ctx, out)
	}
	logger := setup.logger
	slog.SetDefault(logger)
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer cancel()
	watching.Go(func() { setup.certificate.Watch(ctx, setup.clientURL, logger) })
	if s.StopWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, tune.ParentPipe())
			cancel()
		}()
	}
	for _, warning := range append(setup.warnings, config.Exposure(setup.clientURL)) {
		if warning != "" {
			logger.Warn(warning)
		}
	}
	if err := serve(ctx); err != nil {
		logger.Error("stopped", "error", err)
		return err
	}
	logger.Info("stopped cleanly")
	return nil
}
