# A step of the operators' clocks hid a trailing upstream

This replaces the minute for which a check held in [signed clocks](signed-clocks.md).

**Problem.** Five real operators restarted with their wall clocks 10 s later. A follower's upstream then held the feed back by 10 s, made its Heads fit, and gave no clocks.
The follower said `ready`, and denied 75 of 99 receipts that were over 3 s old. With no step it denied none.

**Cause.** A check bounds the operators' time only while their clocks run no faster than the reader's stopwatch. It held for a minute.

**Fix.** A check holds only for the reader's limit: 2.75 s at a follower, and 8 s at a gateway. The reader begins six in that time, and none waits for another.
A certificate from before a step is dated rightly. One from after it is younger than the nonce, and so within the limit. The same run now denies none of 96.
The rules that let a later time disprove a check are gone.

| Other option | Why not |
|---|---|
| Drop all checks whenever the feed seems late | Steps of under 2.75 s would add up unseen. |
| Keep a minute's checks, and demand one young one too | The upstream can hold that one's answer, and hide a step as long as the hold. |
| A new check for each `ready` or `not_found` | Only this covers a stopwatch that stood still. But each such answer would wait for the operators, and Heads cannot wait. |

The follower also judged its certificates only ten times a second. Questions that had waited through a short pause could be answered by the old verdict. The verdict now carries the moment when it lapses. That was found by reading.

**Cost.** A follower with `--via` asks twice a second, and is behind if clocks stop for 2.75 s. Rounds already bound what that costs an operator.

**Check.** Nine followers read five operators: two behind the example nginx and HAProxy files, three in a ring, and four in a chain with round trips of 100 ms.
Two keys were rotated, an operator hung and then died, and 27 threads asked for clocks. None was behind in any of 418 looks. That is one run, on four shared cores.

With round trips of 300 ms, the fix at first left the chain's last two followers behind for a moment at a rotation, in 3 answers of 351 looks. The earlier code had none.
Clocks of the new committee failed until the feed had brought its handover. The client now fetches that when a clock names it, and the next run had none in 423 looks.

**Left.** A machine that is frozen together with its stopwatch can answer as if current for up to its limit after it wakes.
