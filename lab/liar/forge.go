package liar

import (
	"slices"

	"tidewater/protocol"
)

// forgery returns a forged proof of the first entry of truth, or nil for the
// streams that are told the truth. Each kind of forgery fails exactly one of a
// client's checks.
func (l *Liar) forgery(stream uint64, truth *protocol.Proven, allies []int) *protocol.Proven {
	forged := *truth
	forged.Entries = slices.Clone(truth.Entries)
	if stream%4 == 0 {
		return nil
	}
	if stream%4 == 1 {
		forged.Entries[0].Batch++ // the certificate is true, and the proof is not
		return &forged
	}
	// The proof is true of a feed that starts with this entry, and that only the allies have signed.
	forged.Entries, forged.Txs, forged.Proof = forged.Entries[:1], forged.Txs[:min(len(forged.Txs), 1)], nil
	forged.Calls = forged.Calls[:min(len(forged.Calls), 1)]
	forged.Entries[0].Position, forged.Entries[0].Batch = 0, 0
	certificate := &protocol.Certificate{Commit: truth.Certificate.Commit}
	certificate.Result.Size, certificate.Result.Batches, certificate.Result.Root = 1, 1, forged.Entries[0].Leaf()
	for _, ally := range allies {
		signature := l.sign(ally, certificate.View, protocol.PurposeCommit, certificate.Message())
		certificate.Votes = append(certificate.Votes, protocol.Vote{Operator: ally, Signature: signature})
	}
	// The rest of the quorum is the allies over again, or honest votes for the true result.
	for i := 0; stream%4 == 2 && len(certificate.Votes) < l.g.Quorum(); i++ {
		certificate.Votes = append(certificate.Votes, certificate.Votes[i])
	}
	for _, vote := range truth.Certificate.Votes {
		if len(certificate.Votes) < l.g.Quorum() && !slices.Contains(allies, vote.Operator) {
			certificate.Votes = append(certificate.Votes, vote)
		}
	}
	slices.SortFunc(certificate.Votes, func(a, b protocol.Vote) int { return a.Operator - b.Operator })
	forged.Certificate = certificate
	return &forged
}

// sign signs as an operator of a view's committee.
func (l *Liar) sign(operator int, view uint64, purpose protocol.Purpose, message []byte) protocol.Signature {
	committee, key := l.Scene.Signer(operator, protocol.TermOfView(view))
	return committee.Sign(key, purpose, message)
}
