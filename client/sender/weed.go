package sender

import "tidewater/protocol"

// Nobody checks the signatures of a call until a node complains. A bad one
// would then cost the connections again with every copy.

// Verify checks the signatures of a doubtful flight, once. It is safe for concurrent use.
func (s *Sender) Verify(f *Flight) {
	f.verifying.Do(func() {
		verifier := protocol.NewTxVerifier(s.genesis.Network())
		for i := range f.items {
			if f.bundle != nil {
				verifier.AddBundle(f.bundle.body, f.items[i].id)
			} else {
				verifier.Add(f.items[i].tx, f.items[i].id)
			}
		}
		f.valid = verifier.Verify()
	})
}

// Weed ends the badly signed items of a doubtful flight. It is quick after Verify.
func (s *Sender) Weed(f *Flight) {
	s.Verify(f)
	f.checked = true
	for i, valid := range f.valid {
		if !valid {
			s.fail(&f.items[i], protocol.CodeBadSignature.Err())
		}
	}
}
