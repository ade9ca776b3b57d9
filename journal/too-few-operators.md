# Telling a caller who reached too few operators

> **Partly replaced** by [Counting reads](counting-reads.md). The mark remains, with another rule.

## The problem

A model that tested release 5c5849b as an operator closed four of five client ports to one trader. `submit` gave a receipt and no warning, though one operator alone had seen the order and could have held it.
With two of five operators behind a default nginx, which passes no WebSocket, those two read none of a client's 200 transactions, and `status` said that all five were ready.

## How few is too few

Promise 4 needs f+1 honest operators, so 2f+1 in all. Promises 3 and 7 speak of every honest operator. A client cannot tell a dead operator from one that it alone misses, so the most that it can demand is n-f. That is the rule.

## How to tell

| Option | Verdict |
|---|---|
| Send nothing until n-f are connected | A trader on a bad line could not cancel at all. |
| Return an error | The position is final. A caller who sees an error may sign again, and trade twice. |
| Mark the receipt | Chosen. A program must read the mark, and `submit` warns. |
| Have every operator confirm every call | Added [later](bug-wrong-marks-of-too-few.md), since a dead line and a live one look the same until the client asks. |

## False alarms

The trial had 21 real operators on 12 busy cores. Each row had 20 runs of `submit`, 20 new TypeScript clients, and 1,500 calls from one more. Far means proxies that add round trips of 2 to 322 ms, and three of them to connect.

| With the first rule | `submit` warned | TypeScript marked |
|---|---|---|
| Healthy | 0 | 0 |
| Five paused | 0 | 0 |
| Far | **4** | 0 |
| Far, and five paused | 0 | 0 |

The first rule left out every operator that was late with any probe, and that was a wrong guess. When the client's own line stalls, the late receipt makes it probe everyone. When the line moves again, the nearest operator's receipt comes before the others' answers.
Two more far runs had no alarm, but stalling the proxies for 900 ms just after a send gave 17 of 20. So the wait for answers counts from the receipt.

## Also found

TypeScript's `outOfOrder` was written into a receipt's JSON, and the verifier refuses a key with capitals. So a marked receipt could not be saved and checked. Marks now stay out of the JSON.
