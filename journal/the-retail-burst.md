# The retail burst

## The question for many machines

With half of a burst of 400,000 calls a second sent singly, 21 operators of 8 cores order 47 to 81%. Which work fills a slow machine first, what do the others wait for, and are the generators the limit? One machine cannot say, since 21 operators need 168 cores, and its cores are alike. After each large change: does the burst hold, healthy and with five dead, and what fills next?
