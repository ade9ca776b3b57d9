package desk

import "tidewater/protocol"

// noteOrdered gives the accounts of some units of the feed their places for cancels.
func (d *Desk) noteOrdered(units []protocol.Unit) {
	d.reprieves.Earn(0, !d.admission.Status().Sheds(), units...)
}

// reprieve admits the cancels that were refused for load, if their accounts have places. A node that is not admitting
// refuses them all the same, and takers wait for it.
func (j *judge) reprieve(admitting bool) {
	j.reprieved = resize(j.reprieved, len(j.items))
	for i := range j.items {
		item := &j.items[i]
		j.reprieved[i] = admitting && j.fates[i] == fate(protocol.CodeBusy) && item.Expiry() >= min(j.frontier, j.state.Clock) &&
			j.desk.reprieves.Spend(0, item.Body.Bundle(), &item.ID)
		if j.reprieved[i] {
			j.fates[i] = open
		}
	}
}

// Reprieve is for a backend that would refuse a frame for load. It reports whether that is a cancel whose account has paid for it.
func (f *Frame) Reprieve() bool {
	return f.reprieved || len(f.Items) == 1 && f.Client.line.desk.reprieves.Spend(0, f.Items[0].Body.Bundle(), &f.Items[0].ID)
}
