# The proof at full size

## The first question: what does a door's machine carry?

The crowd's [one run](bundles-at-full-size.md#the-fourth-question) filled the test network before the product, because I had guessed its doors' machines from merged traffic.
Loopback has no such limit, so one machine cannot size the next run. How many small packets a second does a machine of 2, 4 or 8 cores take before they queue?

It needs one receiver of each size and six senders of 2 cores, for about three minutes, and no Tidewater.
