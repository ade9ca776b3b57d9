package doortest

import "tidewater/protocol"

// Keys returns those of the latest committee, by seat.
func (s *Sequencer) Keys() []*protocol.PrivateKey { return s.keys }
