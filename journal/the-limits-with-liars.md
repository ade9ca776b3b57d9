# The step with five liars, and past the peak

## The question for many machines

The makers' step should be 99% ordered with five operators telling any lie, and twice the peak should leave 90% of the peak. Release 0.7.0 ordered 56 to 99.6% under the lies. Since then admission, the voter and the order have changed, and none of these cases was played again. Which of them still fail, and on what? One machine cannot say, since 21 operators need 168 cores.

[The method](the-retail-burst.md#method) is that of the retail burst.
