package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
)

// The probe's object lies outside any network's volumes, and is the same for every node, since no key may delete it.
const (
	probeName = "check"
	probeText = "Tidewater's --check wrote this, to see that it can. It is safe to delete.\n"
)

// Probe fails unless a place stores a small object, lists it and gives it back.
func Probe(ctx context.Context, place Place) error {
	if err := place.Put(ctx, probeName, func(w io.Writer) error { _, err := io.WriteString(w, probeText); return err }); err != nil {
		return fmt.Errorf("write an object: %w", err)
	}
	objects, err := place.List(ctx, probeName[:1], probeName[:len(probeName)-1], pageNames)
	if err != nil {
		return fmt.Errorf("list objects: %w", err)
	} else if !slices.Contains(objects, Object{probeName, int64(len(probeText))}) {
		return errors.New("it does not list the object that it has just taken")
	}
	text := make([]byte, len(probeText))
	if err := place.ReadAt(ctx, probeName, text, 0); err != nil {
		return fmt.Errorf("read an object: %w", err)
	} else if string(text) != probeText {
		return errors.New("it gives other bytes than it has just taken")
	}
	return nil
}
