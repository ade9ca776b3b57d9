package sim

import "time"

// keyNote is the files beside a machine's key, which outlive its disks.
type keyNote struct {
	header []byte
	next   time.Duration
	hasRun bool // the key's marker is gone
}

// Last is part of replica.KeyNote.
func (m *machine) Last() []byte { return m.keyNote.header }

// Keep writes once a second, as a node does.
func (m *machine) Keep(header []byte) {
	if m.now >= m.keyNote.next {
		m.keyNote.header, m.keyNote.next = header, m.now+time.Second
	}
}

// NeverRan is part of replica.KeyNote.
func (m *machine) NeverRan() bool { return !m.keyNote.hasRun }

// MarkRun is part of replica.KeyNote.
func (m *machine) MarkRun() error {
	m.keyNote.hasRun = true
	return nil
}

// markNewKey is the step that a node asks of its owner, if it has lost its disk before the network ever ran.
func (m *machine) markNewKey() {
	m.see("keys marked new")
	m.keyNote.hasRun = false
	m.end(Stop, 0)
}
