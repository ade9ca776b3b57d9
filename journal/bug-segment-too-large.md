# A segment too large to send kept the network halted through restarts

| | |
|---|---|
| Found by | A model tester of the core. |
| How it showed | A client had 20 MB of frames wait behind a refusal on an ordered stream, and forwarded the last transaction on another. The operator logged "peer message too large to send". Two of the frames had one short name, so peers [could not fetch the segment](bug-short-names-halt.md) either. Both frames were in the log, so restarting every operator did not help. |
| Cause | What goes ahead of a transaction was entered in that transaction's form. A forwarded one goes with its body, and only its own bytes were charged to the limit of 2 MiB. |
| Fix | What goes ahead is mentioned by its stubs, within their ration, or else by name. Apart from that, the code that packs a segment now leaves out any bodies past 8 MiB, whatever forms the entries ask for. |
| Test | `TestWhatGoesAheadOfAForwardedFrameBringsNoBodies`, `TestTheLargestLaneMessagesFitTheirLink` |
| Also found | With a `max_payload` over 16 KiB, a lying operator could list a run of up to 64 MiB. Honest operators relayed it and could not supply it. Such a run is now supplied as its stubs, or one body at a time, and no operator asks for a block's bodies by a run that could be so large. |
| Cost | A peer that lacks the frames that went ahead needs one more round trip for their bodies. |
