package desk

import (
	"tidewater/protocol"
	"tidewater/protocol/advice"
)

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

// reprieveOf returns Frame.Reprieve for the frame that begins with an item.
func (j *judge) reprieveOf(i int) func() bool {
	if j.items[i].Body.Bundle() == nil || !advice.Urgent(j.items[i].Expiry()) {
		return nil
	}
	bundle, id, paid, table := j.items[i].Body.Bundle(), j.items[i].ID, j.reprieved[i], j.desk.reprieves
	return func() bool { return paid || table.Spend(0, bundle, &id) }
}
