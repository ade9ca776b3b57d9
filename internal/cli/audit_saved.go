package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"tidewater/internal/audit"
)

// auditSaved audits a file of reports, whole or from --from on.
func (r *auditRun) auditSaved(ctx context.Context) (*audit.Report, error) {
	file, err := os.Open(r.Reports)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return nil, fmt.Errorf("the reports are read more than once, so save them to a file first: %w", err)
	}
	if r.options.Saved, err = audit.FirstHeight(file, r.options.Genesis); err != nil {
		return nil, fmt.Errorf("%s: %w", r.Reports, err)
	}
	if r.From != 0 && r.From < r.options.Saved {
		return nil, fmt.Errorf("%s begins at block %d; join the export before it to its start", r.Reports, r.options.Saved)
	}
	r.options.FromHeight = cmp.Or(r.From, r.options.Saved)
	report, err := r.auditFrom(ctx, r.sources(), 0, 0)
	if errors.Is(err, audit.ErrOutOfRange) && r.options.Saved > 1 {
		report, err = r.auditWithLead(ctx)
	}
	if err == nil && report.FirstHeight+report.Blocks <= r.options.FromHeight {
		return nil, fmt.Errorf("the certified reports end before block %d", r.options.FromHeight)
	}
	return report, err
}

// auditWithLead starts at a checkpoint before the file, from the network. If there is none to be had,
// it starts at the file's first, unless --from forbids that, and the report names what it passed over.
func (r *auditRun) auditWithLead(ctx context.Context) (*audit.Report, error) {
	report, err := r.auditFrom(ctx, r.nodes(), r.options.Saved, 0)
	switch {
	case err == nil || r.advanced || errors.Is(err, audit.ErrViolation) || ctx.Err() != nil:
		return report, err
	case r.From != 0:
		return nil, fmt.Errorf("no checkpoint before block %d is available, so put the previous export at the start of the file, or begin later; %w", r.From, err)
	}
	fmt.Fprintf(r.console.err, "%v; starting at the file's first checkpoint\n", err)
	r.options.FromHeight = 0
	return r.auditFrom(ctx, r.sources(), 0, 0)
}
