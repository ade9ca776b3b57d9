# A long stall tripped the switch of a maker that kept sending

**Found by** a model that read the journal.

**How it showed.** After a stall that lasted 10 s past the deadline, the first entry tripped the switch, even if it was the renewal.

**Cause.** That entry's settled time is [limited](delays-of-any-length.md) to delays that earlier entries have served. The switch passed for a taker that was placed 200 ms before its deadline, where there was no entry.

**Fix.** A switch counts as placed at the last entry, with the time from there to its deadline as its delay.

**Cost.** It is one of [the new rules](changing-a-venues-rules.md). On a quiet feed, a switch can be told a quarter of its wait late. It still goes before any later taker.

**Test.** `TestNoStallTripsTheSwitchOfAMakerThatKeptSending`.
