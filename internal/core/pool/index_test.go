package pool

import (
	"encoding/binary"
	"slices"
	"testing"

	"tidewater/protocol"
)

func TestAnIndexTellsApartRunsThatShareAShortName(t *testing.T) {
	index := NewIndex()
	var names []Name
	var want []*Run
	for i := range uint16(1000) {
		ref := protocol.Ref{31: byte(i)}
		binary.BigEndian.PutUint16(ref[10:], i)
		run := Draft(Item{Ref: ref})
		if names = append(names, run.Name()); i%3 == 0 {
			run = nil
		} else {
			index.Add(run)
		}
		want = append(want, run)
	}
	found := make([]*Run, len(names))
	if index.FindEach(names, found); !slices.Equal(found, want) {
		t.Fatal("it found other runs than it was given")
	}
}

func TestAnIndexKeepsTheFirstRunThatHasItsStubs(t *testing.T) {
	stub := Stub(protocol.ID{9: 1}, protocol.Signature{2})
	index, first := NewIndex(), Draft(stub)
	for _, run := range []*Run{Draft(Item{Ref: stub.Ref}), first, Draft(stub), Draft(Item{Ref: stub.Ref})} {
		index.Add(run)
	}
	if index.Find(first.Name()) != first {
		t.Fatal("it kept another")
	}
}
