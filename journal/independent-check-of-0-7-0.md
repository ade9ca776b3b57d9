# The independent check of 0.7.0

A model that wrote none of the code records what clients send and get while nodes fail, with `lab/market` and the earlier checkers. It found [one bug](bug-unpaid-call-holds-the-horizon.md).
